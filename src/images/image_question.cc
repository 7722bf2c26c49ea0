#include "images/image_question.h"

#include <algorithm>

#include "images/leases.h"

namespace tenure {
namespace {

// Its holder has another file by that path, and was told that one's generation, not the alias's.
void hide_generations(Status::Lease& alias) {
  if (alias.holder) alias.holder->generation = 0;
  if (alias.last_holder) alias.last_holder->generation = 0;
  for (LeaseHolder& host : alias.readers) host.generation = 0;
  for (LeaseHolder& host : alias.claimants) host.generation = 0;
}

}  // namespace

void ImageQuestion::add(std::string name, const std::string& lease, const Storage& storage) {
  Subject subject{std::move(name)};
  if (!lease.empty()) subject.rivals.push_back(place_of(lease));
  if (!storage.identity.empty()) {
    for (const std::string& own : identity_leases(storage)) {
      subject.rivals.push_back(place_of(own));
      if (own != lease_of_identity(storage.identity)) subject.aliases.push_back(place_of(own));
    }
    for (const std::string& share : shares_beside(storage, ImageUse::kWritesAlone)) {
      if (!is_mark(share)) {
        subject.wholes.push_back(place_of(share));
        continue;
      }
      for (const std::string& rival : rivals_of_mark(share))
        subject.rivals.push_back(place_of(rival));
    }
  }
  subjects_.push_back(std::move(subject));
}

size_t ImageQuestion::place_of(const std::string& lease) {
  const auto [found, is_new] = places_.emplace(lease, leases_.size());
  if (is_new) leases_.push_back(lease);
  return found->second;
}

Status ImageQuestion::answer(Status status) const {
  const std::vector<Status::Lease> seen = std::exchange(status.leases, {});
  if (seen.size() != leases_.size()) return status;
  const auto is_in_use = [&](size_t place) { return !seen[place].is_free(); };
  const auto has_users = [&](size_t place) {
    return seen[place].holder || !seen[place].readers.empty() || !seen[place].claimants.empty();
  };
  const auto is_held_alone = [&](size_t place) {
    return seen[place].holder ||
           std::ranges::count(seen[place].claimants, false, &LeaseHolder::shared) != 0;
  };
  for (const auto& [name, rivals, wholes, aliases] : subjects_) {
    auto rival = std::ranges::find_if(rivals, has_users);
    const auto whole = std::ranges::find_if(wholes, is_held_alone);
    // One that only drains must not hide a holder.
    if (rival == rivals.end() && whole == wholes.end())
      rival = std::ranges::find_if(rivals, is_in_use);
    const size_t shown = rival != rivals.end()   ? *rival
                         : whole != wholes.end() ? *whole
                                                 : rivals[0];
    Status::Lease& lease = status.leases.emplace_back(seen[shown]);
    lease.name = name;
    if (std::ranges::count(aliases, shown) != 0) hide_generations(lease);
  }
  return status;
}

std::string explain_unseen(const Location& location) {
  return "this process cannot tell whether that is the path of an image that is in use: " +
         std::generic_category().message(location.error);
}

}  // namespace tenure
