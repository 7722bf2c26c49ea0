#include "daemon/wards/wards.h"

#include "tenure/proxy.h"
#include "wire/translate.h"

namespace tenure {
namespace {

using Action = wire::ForProcess::Action;

tl::unexpected<Error> refusal(std::string why) {
  return tl::make_unexpected(Error{ErrorCode::kRefused, std::move(why)});
}

std::map<std::string, BlockDevice> devices_in(const wire::ForProcess& request) {
  std::map<std::string, BlockDevice> devices;
  for (const auto& [index, location] : request.images) {
    if (index < request.leases.size())
      devices[request.leases[index].name] = BlockDevice::with_number(location.device.number);
  }
  return devices;
}

std::map<std::string, Location> files_in(const wire::ForProcess& request) {
  std::map<std::string, Location> files;
  for (const auto& [index, location] : request.files) {
    if (index < request.leases.size()) files[request.leases[index].name] = location;
  }
  return files;
}

std::vector<Location> images_in(const wire::ForProcess& request) {
  std::vector<Location> images;
  std::ranges::transform(request.images, std::back_inserter(images), &wire::Located::location);
  return images;
}

// The time for which it was `queued` counts as part of its wait, as it does for its sender.
void change(Ward& ward, const wire::ForProcess& request, Duration queued, uint64_t token,
            const Ward::Answer& answer) {
  const Duration asked(std::min<uint64_t>(request.wait_us, Duration(Proxy::kLongestWait).count()));
  // Some steps are taken only by a request that waits at all.
  const Duration wait = std::max(asked - queued, std::min<Duration>(asked, 1s));
  if (request.account && request.action != Action::kHold)
    return ward.release_now(request.leases, request.action == Action::kGiveBack, answer);
  switch (request.action) {
    case Action::kHold:
    case Action::kAdd:
    case Action::kTakeOver:
      return ward.hold(request.leases,
                       {.is_new = request.action == Action::kAdd,
                        .devices = devices_in(request),
                        .files = files_in(request),
                        .token = token,
                        .believes_clean_offers = request.action == Action::kTakeOver,
                        .is_admitted = request.is_admitted,
                        .guest = request.guest,
                        .definition = request.definition},
                       wait, answer);
    case Action::kPrepareToLeave:
      return ward.prepare_to_leave(images_in(request), wait, answer);
    case Action::kOfferAll:
      return ward.offer_all(request.stays_listed, answer);
    case Action::kUnlistOffers:
      ward.unlist_offers();
      return answer({});
    case Action::kTakeBack:
      return ward.take_back(token, wait, answer);
    case Action::kRelease:
      return ward.release(request.leases, answer);
    default:
      return answer(refusal("the action is unknown"));
  }
}

bool suits_an_account(const wire::ForProcess& request) {
  using enum wire::ForProcess::Action;
  return std::set{kList, kHold, kRelease, kGiveBack}.contains(request.action) &&
         std::ranges::none_of(request.leases, &LeaseRequest::presents);
}

}  // namespace

void Wards::serve(const Peer& asker, uint64_t token, wire::ForProcess request,
                  const std::function<bool()>& awaits,
                  const std::function<void(const wire::Reply&)>& reply) {
  const auto answer = [reply, id = request.id](const Expected<>& outcome) {
    reply(outcome ? wire::Done{id} : wire::Done{id, outcome.error()});
  };
  if (host_.expired()) return answer(tl::make_unexpected(expired_error()));
  if (asker.privileged() && request.account == "")
    return reply(wire::ProcessHoldings{request.id, accounts_in_use()});
  const Result<Ward*> ward = admit(asker, request);
  if (!ward) return answer(refusal(ward.error()));
  sweep(request.pid);
  if (request.action == Action::kReserve) {
    const Result<> added = reservations_.add(request.asker, request.guest, request.leases);
    return answer(added ? Expected<>() : refusal(added.error()));
  }

  const auto list = [reply, ward = *ward, id = request.id] {
    reply(wire::ProcessHoldings{id, ward->holdings()});
  };
  // An account's list waits its turn, so that no earlier call can change what it has shown.
  if (request.action == Action::kList && !request.account) return list();
  const bool queued = (*ward)->in_turn([this, ward = *ward, token, request = std::move(request),
                                        answer, list, awaits, came = loop_.now()] {
    if (request.action == Action::kList) return list();
    // Its sender has given up, and may since have asked for the opposite on another connection.
    if (!awaits()) return;
    host_.expired() ? answer(tl::make_unexpected(expired_error()))
                    : change(*ward, request, loop_.now() - came, token, answer);
  });
  if (!queued) answer(refusal("too many requests for that process are open"));
}

Result<Ward*> Wards::admit(const Peer& asker, const wire::ForProcess& request) {
  if (!asker.privileged())
    return failure("only root and the user that runs tenured may act for a process");
  if (request.account) {
    if (!suits_an_account(request)) return failure("an account takes no part in handovers");
    return &account(*request.account);
  }
  if (request.asker != asker.pid())
    return failure("the caller is not in tenured's PID namespace, so it cannot name a process");
  if (request.pid <= 0) return failure("{} is not a process ID", request.pid);
  return peers_.of_process(request.pid).map([&](std::unique_ptr<Peer> peer) {
    for (auto [next, end] = wards_.equal_range(request.pid); next != end; ++next) {
      if (next->second.peer().same_process(*peer)) return &next->second;
    }
    return &add(std::move(peer));
  });
}

Ward& Wards::add(std::unique_ptr<Peer> peer) {
  const pid_t pid = peer->pid();
  const auto idle = [this, pid] { sweep(pid); };
  return wards_
      .emplace(std::piecewise_construct, std::tuple(pid),
               std::forward_as_tuple(loop_, host_, threads_, reservations_, std::move(peer), idle))
      ->second;
}

Ward& Wards::account(const std::string& name) {
  if (const auto found = accounts_.find(name); found != accounts_.end()) return found->second;
  return accounts_
      .try_emplace(
          name, loop_, host_, threads_, reservations_, peers_.nobody(), [] {}, name)
      .first->second;
}

std::vector<Holding> Wards::accounts_in_use() const {
  std::vector<Holding> names;
  for (const auto& [name, ward] : accounts_) {
    if (!ward.is_idle()) names.push_back({name});
  }
  return names;
}

// Forgets that process in a later turn, if it then has nothing.
void Wards::sweep(pid_t pid) {
  turns_.add([this, pid] {
    for (auto [next, end] = wards_.equal_range(pid); next != end;)
      next = next->second.is_idle() ? wards_.erase(next) : std::next(next);
  });
}

void Wards::stop_all() {
  for (auto& [pid, ward] : wards_) ward.stop();
}

}  // namespace tenure
