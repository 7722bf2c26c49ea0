#include "protocol/requests/refusal.h"

#include <fmt/format.h>

#include "base/lateness.h"
#include "protocol/core/drain_wording.h"
#include "protocol/guests.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Answer = AcquireResult::Outcome;

}  // namespace

AcquireResult refused(std::string reason) {
  return {.outcome = Answer::kRefused, .reason = std::move(reason)};
}

AcquireResult unavailable(std::string reason, DiskSet disks) {
  return {.outcome = Answer::kUnavailable, .reason = std::move(reason), .disks = disks};
}

namespace {

// For a refusal that names no holder.
AcquireResult describe_rival(const Outcome& refusal, Answer taken) {
  const Holder& host = refusal.host;
  if (host.id == 0 && refusal.unconfirmed) {
    return {taken, 0, std::nullopt,
            "it was in use when this host last looked, and the disks are too slow to look again"};
  }
  if (host.id == 0) return {taken, 0, std::nullopt, "it was changing hands as the wait ended"};
  // A filter may match any name, so only an entry shows that its host wants the lease. Each entry
  // that is in a bid's way has a generation.
  if (host.generation == 0) {
    return unavailable(fmt::format("the disks did not show in time whether host {} (ID {}) has it",
                                   host.host_name, host.id));
  }
  return {taken, 0, std::nullopt,
          fmt::format("host {} (ID {}) is taking it", host.host_name, host.id)};
}

AcquireResult put_into_words(const Outcome& refusal, const AcquireRequest& request) {
  const Answer taken = request.wait > 0s ? Answer::kTimeout : Answer::kBusy;
  const Holder& host = refusal.host;
  switch (refusal.kind) {
    case Kind::kHeld:
      if (refusal.phase == Phase::kTaking) break;
      return {taken, 0, host,
              fmt::format("{} by host {} (ID {}, generation {}){}", host.shared ? "shared" : "held",
                          host.host_name, host.id, host.generation,
                          refusal.phase == Phase::kEnding
                              ? ": its holder has ended, but not all of the holder's writes"
                          : host.pid == kParkedPid ? ": it is parked, until `tenure unpark` there"
                                                   : "")};
    case Kind::kAbandoned:
      return {taken, 0, host,
              fmt::format("its holder on host {} (ID {}) has ended, and it waits for {}",
                          host.host_name, host.id,
                          describe_strays(host.host_name, refusal.undrained, refusal.undrained)),
              refusal.undrained};
    case Kind::kOffered:
      return {taken, 0, host,
              fmt::format("kept for a handover by host {} (ID {}, generation {})", host.host_name,
                          host.id, host.generation)};
    case Kind::kOutdated:
      return {
          Answer::kOutdated, 0, host.id != 0 ? std::optional(host) : std::nullopt,
          fmt::format("generation {} is not on offer: the lease has moved on", request.presents)};
    case Kind::kUndrained:
      if (refusal.stray != 0)
        return unavailable(
            fmt::format("an earlier host of ID {} had it, and no disk that answers shows that host "
                        "to have ended. That takes up to a fence time to prove",
                        refusal.stray));
      if (refusal.undrained.none())
        return unavailable("only a disk that cannot be read can say whether the offer was taken");
      // A live host goes on draining for its ended holder after the lease has moved on.
      return {Answer::kUnavailable, 0,
              host.generation != 0 && !refusal.checks_since ? std::optional(host) : std::nullopt,
              fmt::format("{} may still land on {}{}",
                          refusal.blind ? "this host could not compare every disk, so the writes "
                                          "of a holder that it has not seen"
                                        : "its last holder is gone, but its writes",
                          list_disks(refusal.undrained),
                          request.image_disks || !refusal.unmapped
                              ? ""
                              : "; no image disk was named, so all must drain"),
              refusal.undrained};
    case Kind::kQueued:
      return {taken, 0, std::nullopt,
              fmt::format("an earlier request on host {} (ID {}) is waiting for it", host.host_name,
                          host.id)};
    case Kind::kForbidden:
      return refused("only root and the user that made an offer may take it");
    case Kind::kFull:
      return refused(
          fmt::format("this host has no room for another lease: the limit is {}, and fewer if "
                      "names pass {} bytes or there are many values",
                      kMaxLeasesPerHost, kShortNameBytes));
    default:
      break;
  }
  return describe_rival(refusal, taken);
}

}  // namespace

AcquireResult explain(const Outcome& refusal, const AcquireRequest& request,
                      std::optional<Silence> silence) {
  AcquireResult result = put_into_words(refusal, request);
  if (!silence) return result;
  result.silence = silence;
  result.reason += describe_silence(to_seconds(silence->length), to_seconds(silence->moves_in));
  return result;
}

}  // namespace tenure
