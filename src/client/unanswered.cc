#include "client/unanswered.h"

#include <algorithm>

namespace tenure {
namespace {

using std::chrono::microseconds;

// A lease that is not released stays held, so those wait for as long as it takes. So do watches.
template <typename Message>
std::optional<microseconds> wait_of(const Message& message) {
  if constexpr (std::same_as<Message, wire::Release> || std::same_as<Message, wire::Offer> ||
                std::same_as<Message, wire::Flush> || std::same_as<Message, wire::Watch>)
    return std::nullopt;
  if constexpr (std::same_as<Message, wire::AboutLost>) {
    if (message.action == Message::Action::kWatch) return std::nullopt;
  }
  if constexpr (requires { message.wait_us; })
    return microseconds(std::min<uint64_t>(message.wait_us, kWaitForever.count()));
  return std::same_as<Message, wire::Restart> ? kWaitForever : kNoWait;
}

wire::Request decode(std::string_view encoded) {
  wire::Decoder<wire::Request> decoder;
  decoder.feed(encoded);
  auto request = decoder.next();
  // The daemon will say what is wrong with it.
  return request && *request ? std::move(**request) : wire::Hello{};
}

}  // namespace

void Unanswered::add(const wire::Request& request, std::string_view encoded, Time now) {
  const wire::Id id = id_of(request);
  const auto place = open_.insert(open_.end(), {std::string(encoded), 0, ++added_, now});
  place->frees_leases = std::holds_alternative<wire::Release>(request) ||
                        std::holds_alternative<wire::Offer>(request) ||
                        std::holds_alternative<wire::Abandon>(request);
  if (std::holds_alternative<wire::Abandon>(request)) close(id);
  // A daemon may hear of a cancel, and die before it has ended the request. So both are kept.
  if (const auto meant = by_id_.find(id); meant != by_id_.end() && !meant->second->cancel &&
                                          std::holds_alternative<wire::Cancel>(request)) {
    meant->second->cancel = place;
    return;
  }
  if (std::holds_alternative<wire::Abandon>(request) ||
      std::holds_alternative<wire::Cancel>(request)) {
    return told_.push_back(place);
  }
  place->id = last_id_ = id;
  place->wait = std::visit([](const auto& message) { return wait_of(message); }, request);
  if (const auto* acquire = std::get_if<wire::Acquire>(&request)) place->leases = acquire->size();
  by_id_[id] = place;
}

void Unanswered::note(const wire::Reply& reply) {
  if (const auto* goodbye = std::get_if<wire::Goodbye>(&reply)) {
    for (auto next = by_id_.begin(); next != by_id_.end();) {
      const wire::Id id = (next++)->first;
      if (id <= goodbye->up_to) close(id);
    }
    return;
  }
  const auto found = by_id_.find(id_of(reply));
  if (found == by_id_.end()) return;
  Open& open = *found->second;
  // The daemon takes requests in order, so it has dealt with those told before this one.
  while (!told_.empty() && told_.front()->number < open.number) {
    open_.erase(told_.front());
    told_.pop_front();
  }
  if (const auto* some = std::get_if<wire::Decisions>(&reply)) {
    for (const wire::Decision& decision : some->decisions) open.decided.push_back(decision.index);
    if (open.decided.size() < open.leases) return;
  }
  close(open.id);
}

bool Unanswered::frees_leases() const { return std::ranges::any_of(open_, &Open::frees_leases); }

void Unanswered::close(wire::Id id) {
  const auto found = by_id_.extract(id);
  if (!found) return;
  if (const auto cancel = found.mapped()->cancel) open_.erase(*cancel);
  open_.erase(found.mapped());
}

void Unanswered::encode(Time now, std::string& out) const {
  for (const Open& open : open_) {
    if (open.wait.value_or(kNoWait) == kNoWait && open.decided.empty()) {
      out += open.encoded;
      continue;
    }
    wire::Request request = decode(open.encoded);
    const auto shorten = [&](auto& message) {
      // A wait that is used up is still a wait, so that it ends as a timeout and not as busy.
      if constexpr (requires { message.wait_us; })
        message.wait_us =
            std::max(open.asked + *open.wait - now, std::min(*open.wait, Time(1))).count();
    };
    std::visit(shorten, request);
    if (auto* acquire = std::get_if<wire::Acquire>(&request)) acquire->decided = open.decided;
    wire::encode(request, out);
  }
}

std::optional<wire::Id> Unanswered::expire(Time lost, Time now) {
  const auto overdue = std::ranges::find_if(open_, [&](const Open& open) {
    const Time since = std::max(open.asked, lost);
    return open.wait &&
           now >= std::clamp(open.asked + *open.wait, since + kPatience, since + kMostPatience);
  });
  if (overdue == open_.end()) return std::nullopt;
  const wire::Id id = overdue->id;
  if (overdue->leases == 0 || overdue->asked > lost) {
    close(id);
    return id;
  }
  // The daemon may have made a grant as it died, which nobody will now hear of.
  const wire::Abandon abandon{.id = id, .decided = overdue->decided};
  std::string encoded;
  wire::encode(abandon, encoded);
  add(abandon, encoded, now);
  return id;
}

}  // namespace tenure
