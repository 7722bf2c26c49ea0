#include "client/holdings.h"

#include <algorithm>

#include "client/clock.h"
#include "client/errors.h"

namespace tenure {

// The daemon ends an offer by the same rule.
void Holdings::add(const LeaseRequest& granted) {
  Lease& lease = leases_[granted.name];
  if (lease.offered && (granted.presents != 0 || !lease.shared)) {
    lease.offered = false;
    --offers_;
  }
  ++lease.grants;
  lease.shared = granted.shared;
}

// Applies `change` to each lease and its place, and undoes all if it returns false for one.
template <typename Change>
Expected<> Holdings::change_all(const std::vector<std::string>& names, Change change) {
  if (auto counted = check_count(names.size()); !counted) return counted;
  std::vector<std::pair<Leases::iterator, Lease>> before;
  before.reserve(names.size());
  for (const std::string& name : names) {
    const auto found = leases_.find(name);
    if (found != leases_.end()) before.emplace_back(found, found->second);
    if (found != leases_.end() && change(found->second, before.size() - 1)) continue;
    for (size_t i = before.size(); i-- > 0;) before[i].first->second = before[i].second;
    auto refusal =
        fail(ErrorCode::kRefused, "this client does not hold \"{}\"{}", name,
             found != leases_.end() && found->second.offered ? ", or has offered it" : "");
    refusal.value().lease = name;
    return refusal;
  }
  // A share may be listed twice, so only the change that emptied it may drop it.
  for (const auto& [lease, old] : before) {
    if (old.grants + (old.offered ? 1 : 0) == 1 && lease->second.grants == 0 &&
        !lease->second.offered)
      leases_.erase(lease);
  }
  return {};
}

Expected<wire::Release> Holdings::release(std::vector<std::string> leases, Writes writes) {
  std::vector<size_t> offers;
  const auto give_up = [&](Lease& lease, size_t place) {
    if (!std::exchange(lease.offered, false)) return lease.grants-- > 0;
    offers.push_back(place);
    return true;
  };
  return change_all(leases, give_up).map([&] {
    wire::Release request{.writes_ended = writes == Writes::kEnded};
    offers_ -= offers.size();
    for (const size_t place : offers) request.offers.push_back(std::exchange(leases[place], {}));
    if (!offers.empty()) std::erase(leases, "");
    request.leases = std::move(leases);
    return request;
  });
}

Expected<wire::Offer> Holdings::offer(std::vector<std::string> leases) {
  if (offers_ + leases.size() > wire::kMaxOffers) {
    return fail(ErrorCode::kRefused, "a client may have {} offers that it has not released",
                wire::kMaxOffers);
  }
  const auto open = [](Lease& lease, size_t) {
    return !std::exchange(lease.offered, true) && lease.grants-- > 0;
  };
  return change_all(leases, open).map([&] {
    offers_ += leases.size();
    return wire::Offer{0, std::move(leases)};
  });
}

std::vector<std::string> Holdings::held() const {
  std::vector<std::string> names;
  for (const auto& [name, lease] : leases_) names.insert(names.end(), lease.grants, name);
  return names;
}

void Holdings::note_expiry(std::chrono::microseconds asked, uint64_t valid_us) {
  const std::chrono::microseconds valid(std::min<uint64_t>(valid_us, kWaitForever.count()));
  sure_until_ = valid_us == 0 ? asked : std::max(sure_until_, asked + valid);
}

std::chrono::microseconds Holdings::time_left() const {
  return std::max(sure_until_ - boot_time(), kNoWait);
}

}  // namespace tenure
