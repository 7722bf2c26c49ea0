#include "client/holdings.h"

#include <algorithm>

#include "client/clock.h"
#include "client/errors.h"

namespace tenure {

void Holdings::add(std::string lease) {
  if (!offered_.empty()) offered_.erase(lease);
  held_.insert(std::move(lease));
}

Expected<wire::Release> Holdings::release(std::vector<std::string> leases, Writes writes) {
  if (auto counted = check_count(leases.size()); !counted)
    return tl::make_unexpected(counted.error());
  wire::Release request{.writes_ended = writes == Writes::kEnded};
  for (std::string& lease : leases)
    (offered_.contains(lease) ? request.offers : request.leases).push_back(std::move(lease));
  return give_up(request.leases).map([&] {
    for (const std::string& lease : request.offers) offered_.erase(lease);
    return std::move(request);
  });
}

Expected<wire::Offer> Holdings::offer(std::vector<std::string> leases) {
  if (offered_.size() + leases.size() > wire::kMaxOffers) {
    return fail(ErrorCode::kRefused, "a client may have {} offers that it has not released",
                wire::kMaxOffers);
  }
  return check_count(leases.size()).and_then([&] { return give_up(leases); }).map([&] {
    offered_.insert(leases.begin(), leases.end());
    return wire::Offer{0, std::move(leases)};
  });
}

void Holdings::note_expiry(std::chrono::microseconds asked, uint64_t valid_us) {
  const std::chrono::microseconds valid(std::min<uint64_t>(valid_us, kWaitForever.count()));
  sure_until_ = valid_us == 0 ? asked : std::max(sure_until_, asked + valid);
}

std::chrono::microseconds Holdings::time_left() const {
  return std::max(sure_until_ - boot_time(), kNoWait);
}

Expected<> Holdings::give_up(const std::vector<std::string>& leases) {
  for (const std::string& lease : leases) {
    if (held_.contains(lease)) continue;
    auto refusal = fail(ErrorCode::kRefused, "this client does not hold \"{}\"", lease);
    refusal.value().lease = lease;
    return refusal;
  }
  for (const std::string& lease : leases) held_.erase(lease);
  return {};
}

}  // namespace tenure
