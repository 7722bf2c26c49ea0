#include "wire/translate.h"

#include <algorithm>
#include <array>
#include <map>

#include "protocol/io/disk_status.h"
#include "protocol/requests/silences.h"

#include "images/leases.h"
#include "protocol/guests.h"

namespace tenure {
namespace {

std::optional<LeaseHolder> to_client(std::optional<Holder> holder) {
  if (!holder) return std::nullopt;
  return LeaseHolder{std::move(holder->host_name),
                     holder->id,
                     holder->epoch,
                     holder->generation,
                     holder->shared,
                     "",
                     holder->pid == kParkedPid ? 0 : holder->pid};
}

void note_silence(LeaseHolder& holder, const Silence& silence) {
  holder.silent_s = to_seconds(silence.length);
  holder.moves_in_s = to_seconds(silence.moves_in);
}

using SilentHosts = std::map<std::pair<HostId, Epoch>, Silence>;

SilentHosts silent_hosts(const ClusterStatus& cluster) {
  using enum HostStatus::State;
  SilentHosts silent;
  if (!cluster.timers) return silent;
  for (const HostStatus& host : cluster.hosts) {
    const Timers its = host.span != Span() ? cluster.timers->with(host.span) : *cluster.timers;
    std::optional<Silence> silence = silence_after(host.silence, its);
    if (!silence || host.state == kLeft || host.state == kDead) continue;
    // No host runs that could give the verdict.
    if (host.state == kUnknown) silence->moves_in = {};
    silent[{host.id, host.epoch}] = *silence;
  }
  return silent;
}

void note_silences(Status::Lease& lease, const SilentHosts& silent) {
  const auto note = [&](LeaseHolder& holder) {
    if (const auto found = silent.find({holder.host_id, holder.epoch}); found != silent.end())
      note_silence(holder, found->second);
  };
  if (lease.holder) note(*lease.holder);
  if (lease.last_holder) note(*lease.last_holder);
  std::ranges::for_each(lease.readers, note);
  std::ranges::for_each(lease.claimants, note);
}

ErrorCode code_of(AcquireResult::Outcome outcome) {
  switch (outcome) {
    case AcquireResult::Outcome::kBusy:
      return ErrorCode::kBusy;
    case AcquireResult::Outcome::kTimeout:
      return ErrorCode::kTimeout;
    case AcquireResult::Outcome::kOutdated:
      return ErrorCode::kOutdated;
    case AcquireResult::Outcome::kRefused:
      return ErrorCode::kRefused;
    default:
      return ErrorCode::kUnavailable;
  }
}

}  // namespace

const char* name_of(Vote vote) {
  return vote == Vote::kVoting ? "voting" : vote == Vote::kStandby ? "standby" : "out";
}

const char* name_of(DiskStatus::State state) {
  switch (state) {
    case DiskStatus::State::kOk:
      return "ok";
    case DiskStatus::State::kDegraded:
      return "degraded";
    case DiskStatus::State::kUnreachable:
      return "unreachable";
    case DiskStatus::State::kUnverified:
      return "unverified";
    case DiskStatus::State::kStale:
      return "stale";
    case DiskStatus::State::kEmpty:
      return "empty";
    case DiskStatus::State::kFailing:
      return "failing";
    case DiskStatus::State::kUnshared:
      return "unshared";
    case DiskStatus::State::kForeign:
      return "foreign";
  }
}

const char* name_of(HostStatus::State state) {
  switch (state) {
    case HostStatus::State::kLive:
      return "live";
    case HostStatus::State::kLeft:
      return "left";
    case HostStatus::State::kDead:
      return "dead";
    case HostStatus::State::kUnknown:
      return "unknown";
  }
}

const char* name_of(LeaseStatus::State state) {
  constexpr std::array kNames{"free", "draining", "claimed", "ending", "offered", "shared", "held"};
  return kNames.at(static_cast<size_t>(state));
}

Result<AcquireRequest> to_protocol(const LeaseRequest& lease, Duration wait) {
  AcquireRequest request{.lease = lease.name,
                         .wait = wait,
                         .presents = lease.presents,
                         .shared = lease.shared,
                         .value = lease.value};
  if (!lease.image_disks) return request;
  request.image_disks.emplace();
  for (const uint32_t disk : *lease.image_disks) {
    if (disk >= kMaxDisks) return failure("there is no disk {}", disk);
    request.image_disks->set(disk);
  }
  return request;
}

Error expired_error() {
  return {ErrorCode::kUnavailable, "this host has expired, and will be reset"};
}
Error cancelled_error() { return {ErrorCode::kCancelled, "the request was cancelled"}; }

Error to_error(AcquireResult result) {
  Error error{code_of(result.outcome), std::move(result.reason),
              to_client(std::move(result.holder))};
  error.disks = places_in(result.disks);
  if (error.holder && result.silence) note_silence(*error.holder, *result.silence);
  return error;
}

Status::Lease to_client(LeaseStatus lease) {
  const bool is_parked = lease.holder && lease.holder->pid == kParkedPid;
  Status::Lease shown{std::move(lease.lease), to_client(std::move(lease.holder)), lease.offered};
  if (const auto label = ImageLabel::in(shown.name, lease.value)) {
    shown.image = label->image;
    shown.guest = label->guest;
  } else if (shown.holder) {
    shown.holder->value = std::move(lease.value);
  }
  for (Holder& reader : lease.readers) shown.readers.push_back(*to_client(std::move(reader)));
  for (Holder& host : lease.claimants) shown.claimants.push_back(*to_client(std::move(host)));
  shown.state = is_parked ? "parked" : name_of(lease.state);
  shown.waits_for = std::move(lease.waits_for);
  shown.last_holder = to_client(std::move(lease.last_holder));
  shown.undrained = places_in(lease.undrained);
  shown.image_disks = places_in(lease.image_disks);
  return shown;
}

Status to_client(ClusterStatus cluster) {
  Status status{.host_id = cluster.own_id, .host_ids = cluster.host_ids};
  if (const auto& timers = cluster.timers) {
    status.timers = {to_seconds(timers->renew),      to_seconds(timers->expiry),
                     to_seconds(timers->fence),      to_seconds(timers->drain),
                     to_seconds(cluster.ride_out),   to_seconds(cluster.wanted_ride_out),
                     to_seconds(cluster.fence_limit)};
  }
  // An entry's index is its disk's number, so a place that is vacant keeps one.
  const auto is_absent = [](const DiskStatus& disk) { return disk.detail == kNoSuchDisk; };
  while (!cluster.disks.empty() && is_absent(cluster.disks.back()) &&
         cluster.disks.back().progress.empty())
    cluster.disks.pop_back();
  for (DiskStatus& disk : cluster.disks) {
    if (is_absent(disk)) {
      status.disks.push_back({.address = std::string(kNoDisk),
                              .state = "absent",
                              .vote = "none",
                              .progress = disk.progress});
      continue;
    }
    status.disks.push_back({.address = std::move(disk.address),
                            .state = name_of(disk.state),
                            .detail = std::move(disk.detail),
                            .vote = name_of(disk.vote),
                            .is_kept_out = disk.is_kept_out,
                            .progress = std::move(disk.progress)});
  }
  const SilentHosts silent = silent_hosts(cluster);
  for (HostStatus& host : cluster.hosts) {
    status.hosts.push_back({host.id, host.epoch, std::move(host.name), name_of(host.state),
                            to_seconds(host.silence), places_in(host.lacks), host.cordoned,
                            to_seconds(host.span.expiry), to_seconds(host.span.fence),
                            release_as_text(host.release), host.leases, places_in(host.slow),
                            host.joined_at, host.renewed_at});
  }
  for (LeaseStatus& lease : cluster.leases)
    note_silences(status.leases.emplace_back(to_client(std::move(lease))), silent);
  status.problem = std::move(cluster.problem);
  status.leases_are_left_out = cluster.leases_are_left_out;
  return status;
}

}  // namespace tenure
