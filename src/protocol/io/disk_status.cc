#include "protocol/io/disk_status.h"

#include "protocol/io/identify.h"

namespace tenure {

using State = DiskStatus::State;

static DiskStatus health_of(const Disks& disks, size_t place) {
  const Link& link = disks[place];
  const std::string address = link.disk().address();
  if (!disks.all()[place])
    return {std::string(kNoDisk), State::kUnreachable, std::string(kNoSuchDisk)};
  if (disks.gone()[place] && disks.reached()[place] && !disks.blank()[place]) {
    return {address, State::kForeign,
            fmt::format(
                "it was declared gone, but it answers: unmap it, or run `tenure disk repair {}`",
                place)};
  }
  if (disks.gone()[place] && link.trouble())
    return {address, State::kUnreachable, "it was declared gone"};
  if (auto trouble = link.trouble()) return {address, State::kUnreachable, *trouble};
  if (link.label().kind == Label::Kind::kBlank) return {address, State::kEmpty, "not formatted"};
  const std::optional<Fault> fault = link.session() != 0 ? link.fault() : std::nullopt;
  if (fault && fault->disables) return {address, State::kFailing, fault->text};
  if (fault && link.trusted()) return {address, State::kDegraded, fault->text};
  if (link.trusted()) return {address, State::kOk, ""};
  if (link.session() != 0 && link.stale()) {
    return {address, State::kStale,
            link.admitted() ? "it lost writes, and is catching up"
                            : "it is new, and is catching up. Every host must have its address"};
  }
  if (link.session() != 0 && link.disowned())
    return {address, State::kUnshared, "most hosts use another disk, so this may be a snapshot"};
  if (link.session() != 0 && link.unshared()) {
    return {address, State::kUnshared,
            fmt::format("it lacks renewals that {} wrote to it, so one of the two hosts may have "
                        "been shown a snapshot",
                        link.standing().split().peer)};
  }
  if (const auto why = disks.identified() ? misfit(disks, place, disks.cluster()) : std::nullopt) {
    return {address, State::kForeign, "it " + *why};
  }
  // It is compared with the others only as it is voted in, so there is nothing to wait for.
  if (link.session() != 0 && !disks.in_use()[place] && disks.step().out[place])
    return {address, State::kOk, ""};
  return {address, State::kUnverified, "newly connected, and not yet compared with the others"};
}

DiskStatus status_of(const Disks& disks, size_t place) {
  DiskStatus status = health_of(disks, place);
  status.vote = disks.disputed()[place] ? Vote::kStandby : disks.step().vote(place);
  status.is_kept_out = disks.step().kept_out[place];
  return status;
}

std::string describe_own_drain(const Disks& disks) {
  return fmt::format(
      "this host can change no lease until a write that failed has drained, which takes {:g} "
      "s or more",
      to_seconds(disks.timers().drain));
}

std::string describe_wait_for_trust(const Disks& disks) {
  std::vector<Time> votes_from;
  for (const size_t place : places_in(disks.answering() & disks.voting())) {
    const Link& link = disks[place];
    if (link.unshared()) continue;
    const bool waits = link.stale() || !link.standing().audited();
    votes_from.push_back(waits ? link.session_began() + disks.time_to_settle() : kLongAgo);
  }
  if (votes_from.size() < disks.majority()) return "";
  std::ranges::sort(votes_from);
  const Duration left =
      std::max(votes_from[disks.majority() - 1], disks.probation_ends()) - disks.scheduler().now();
  if (left <= 0s) return "";
  return fmt::format("; about {} s are left",
                     std::chrono::ceil<std::chrono::seconds>(left).count());
}

std::optional<std::string> trouble_with(const Disks& disks) {
  if (awaits_maintenance(disks)) return std::string(kClosedForMaintenance);
  if (const Result<> current = check_revision(disks); !current) return current.error();
  std::string faults;
  size_t working = 0;
  // While every disk answers, an audit takes only a moment.
  const bool auditing = disks.identified() && disks.has_all_in_use(disks.answering());
  for (const size_t place : places_in(disks.voting())) {
    const DiskStatus disk = status_of(disks, place);
    if (disk.is_usable() || (auditing && disk.state == State::kUnverified)) {
      ++working;
    } else {
      faults += fmt::format("; disk {} ({}): {}", place, disk.address, disk.detail);
    }
  }
  if (working >= disks.majority()) return std::nullopt;
  return fmt::format("no majority of disks: {} of {} can be used{}", working,
                     disks.voting().count(), faults) +
         describe_wait_for_trust(disks);
}

std::optional<std::string> blame_for_expiry(const Disks& disks) {
  if (auto trouble = trouble_with(disks)) return trouble;
  std::string faults;
  size_t blameless = disks.voting().count();
  for (const size_t place : places_in(disks.voting())) {
    const DiskStatus disk = status_of(disks, place);
    if (disk.state == State::kOk) continue;
    --blameless;
    faults += fmt::format("; disk {} ({}): {}", place, disk.address, disk.detail);
  }
  if (blameless >= disks.majority()) return std::nullopt;
  return "no majority of disks took its renewal in time" + faults;
}

}  // namespace tenure
