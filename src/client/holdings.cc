#include "client/holdings.h"

#include <algorithm>

#include "client/errors.h"
#include "platform/clock.h"

namespace tenure {

// The daemon ends an offer by the same rule.
void Holdings::add(std::string_view name, const wire::Packed::Item& asked) {
  Lease& lease = leases_.get(name);
  if (lease.offered && (asked.presents || !lease.shared)) {
    lease.offered = false;
    --offers_;
  }
  ++lease.grants;
  ++grants_;
  lease.shared = asked.shared;
}

// Applies `change` to each lease and its name, and undoes all if it returns false for one.
template <typename Names, typename Change>
Expected<> Holdings::change_all(const Names& names, Change change) {
  if (auto counted = check_count(names.size()); !counted) return counted;
  std::vector<std::pair<Lease*, Lease>> before;
  before.reserve(names.size());
  for (const std::string_view name : names) {
    Lease unknown;
    Lease* const lease = leases_.find(name);
    if (lease != nullptr) before.emplace_back(lease, *lease);
    if (change(lease != nullptr ? *lease : unknown, name)) continue;
    for (size_t i = before.size(); i-- > 0;) *before[i].first = before[i].second;
    auto refusal = fail(ErrorCode::kRefused, "this client does not hold \"{}\"{}", name,
                        lease != nullptr && lease->offered ? ", or has offered it" : "");
    refusal.value().lease = name;
    return refusal;
  }
  return {};
}

// Often enough to bound the table, and seldom enough to cost little for each grant.
void Holdings::tidy() {
  constexpr size_t kSlack = 256;
  if (grants_ + offers_ == 0) leases_ = {};
  if (leases_.size() > 4 * (grants_ + offers_) + kSlack)
    leases_.sweep([](const Lease& lease) { return lease.grants > 0 || lease.offered; });
}

Expected<wire::Release> Holdings::release(std::span<const std::string_view> leases, Writes writes,
                                          Ends ends) {
  const auto held = std::make_shared<wire::Packed>(leases.size());
  wire::Release request{.writes_ended = writes == Writes::kEnded, .packed = held};
  const auto give_up = [&](Lease& lease, std::string_view name) {
    if (lease.offered && (ends != Ends::kGrantFirst || lease.grants == 0)) {
      lease.offered = false;
      request.offers.emplace_back(name);
      return true;
    }
    if (ends == Ends::kOfferOnly) return true;
    held->add_name(name);
    return lease.grants-- > 0;
  };
  return change_all(leases, give_up).map([&] {
    offers_ -= request.offers.size();
    grants_ -= held->size();
    tidy();
    return std::move(request);
  });
}

Expected<wire::Offer> Holdings::offer(std::vector<std::string> leases) {
  if (offers_ + leases.size() > wire::kMaxOffers) {
    return fail(ErrorCode::kRefused, "a client may have {} offers that it has not released",
                wire::kMaxOffers);
  }
  const auto open = [](Lease& lease, std::string_view) {
    return !std::exchange(lease.offered, true) && lease.grants-- > 0;
  };
  return change_all(leases, open).map([&] {
    offers_ += leases.size();
    grants_ -= leases.size();
    return wire::Offer{0, std::move(leases)};
  });
}

std::vector<std::string> Holdings::held() const {
  std::vector<std::string> names;
  leases_.for_each([&](std::string_view name, const Lease& lease) {
    names.insert(names.end(), lease.grants, std::string(name));
  });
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
