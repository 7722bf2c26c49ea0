#include "protocol/leases/refusal.h"

namespace tenure {
namespace {

using Kind = Ballots::Outcome::Kind;
using Outcome = AcquireResult::Outcome;

std::string describe(const Holder& holder) {
  return fmt::format("host {} (ID {}, generation {})", holder.host_name, holder.id,
                     holder.generation);
}

std::string describe(DiskSet disks) {
  std::string list;
  for (size_t place = 0; place < kMaxDisks; ++place) {
    if (disks[place]) list += fmt::format("{}disk {}", list.empty() ? "" : " and ", place);
  }
  return list;
}

}  // namespace

AcquireResult refused(std::string reason) {
  return {.outcome = Outcome::kRefused, .reason = std::move(reason)};
}

AcquireResult unavailable(std::string reason) {
  return {.outcome = Outcome::kUnavailable, .reason = std::move(reason)};
}

AcquireResult explain(const Ballots::Outcome& refusal, const AcquireRequest& request) {
  const Outcome taken = request.wait > 0s ? Outcome::kTimeout : Outcome::kBusy;
  switch (refusal.kind) {
    case Kind::kHeld:
      return {taken, 0, refusal.holder, "held by " + describe(refusal.holder)};
    case Kind::kUndrained:
      return {
          Outcome::kUnavailable, 0, refusal.holder,
          fmt::format("its holder on {} is gone, but its writes may still land on {}{}",
                      describe(refusal.holder), describe(refusal.undrained),
                      request.image_disks ? "" : "; no image disk was named, so all must drain")};
    case Kind::kFull:
      return refused("there is no room for another lease");
    default:
      return {taken, 0, std::nullopt, "another host is taking it"};
  }
}

}  // namespace tenure
