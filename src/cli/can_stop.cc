#include "cli/can_stop.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/printable.h"
#include "cli/ask_daemon.h"
#include "cli/json.h"
#include "cli/messages.h"
#include "cli/status/disk_loss.h"
#include "cli/status/status_facts.h"
#include "platform/clock.h"

namespace tenure::cli {
namespace {

// A host calls a disk lost once a request has had no answer for 3 s. Ages are estimates, so this
// allows a second more.
constexpr Duration kTimeToNotice = 4s;
constexpr Duration kLookEvery = 500ms;

Expected<Status> look(const std::string& socket, uint32_t disk) {
  return ask_for_hosts(socket).and_then([&](Status&& status) -> Expected<Status> {
    if (disk >= status.disks.size()) {
      return tl::unexpected(
          Error{ErrorCode::kRefused, fmt::format("there is no disk {}: the disks are 0 to {}", disk,
                                                 status.disks.size() - 1)});
    }
    if (!is_present(status.disks[disk]))
      return tl::unexpected(Error{ErrorCode::kRefused, fmt::format("there is no disk {}", disk)});
    if (status.state != "joined")
      return tl::unexpected(Error{ErrorCode::kUnavailable, "this host is " + status.state});
    if (!status.problem.empty())
      return tl::unexpected(Error{ErrorCode::kUnavailable, status.problem});
    return std::move(status);
  });
}

// Returns the first status that shows some harm, or that every host has renewed since the call.
Expected<Status> hear_every_host(const std::string& socket, uint32_t disk) {
  for (const Time began = host_now();; std::this_thread::sleep_for(kLookEvery)) {
    const double waited = to_seconds(host_now() - began);
    Expected<Status> status = look(socket, disk);
    const auto has_spoken = [&](const Status::Host& host) {
      return !has_id(host) || host.renewed_ago_s < waited;
    };
    if (!status || !loss_of_disk(*status, disk).is_harmless() ||
        std::ranges::all_of(status->hosts, has_spoken))
      return status;
  }
}

Status with_new_disks_unverified(Status status) {
  for (Status::Disk& disk : status.disks) {
    if (disk.state == "ok" && disk.settles_in_s > 0) disk.state = "unverified";
  }
  return status;
}

std::string as_text(const Status& status, uint32_t disk, const DiskLoss& loss) {
  if (loss.is_harmless()) {
    return fmt::format(
        "Disk {} can stop now: no host would be reset. Images on its array stop too.\n", disk);
  }
  std::string text = fmt::format("Disk {} cannot stop now.\n", disk);
  for (const std::string& host : loss.reset) text += printable(host) + " would be reset.\n";
  for (const std::string& host : loss.silent)
    text += printable(host) + " is silent, and may need this disk to recover.\n";
  for (const uint32_t other : loss.unfit) {
    const std::string& state = status.disks[other].state;
    text += state != "ok"
                ? fmt::format("Disk {} is {}, and grants would depend on it.\n", other, state)
                : fmt::format(
                      "Disk {} is slow for some host, so whether that could renew in time is "
                      "unknown.\n",
                      other);
  }
  return text;
}

}  // namespace

// A path that broke just before the command shows only once its host has sent a renewal that way,
// has missed the answer, and has renewed again.
int can_stop(const std::string& socket, uint32_t disk) {
  Expected<Status> status = hear_every_host(socket, disk);
  if (status && loss_of_disk(*status, disk).is_harmless()) {
    Duration wait = kTimeToNotice;
    for (uint32_t other = 0; other < status->disks.size(); ++other) {
      if (other != disk) wait = std::max(wait, from_seconds(status->disks[other].settles_in_s));
    }
    std::this_thread::sleep_for(wait);
    status = hear_every_host(socket, disk).map(with_new_disks_unverified);
  }
  if (!status) return report(status.error());
  const DiskLoss loss = loss_of_disk(*status, disk);
  const Json json{{"disk", disk},
                  {"can_stop", loss.is_harmless()},
                  {"would_reset", loss.reset},
                  {"silent", loss.silent},
                  {"unfit_disks", loss.unfit}};
  const bool printed = print(speaks_json() ? as_line(json) : as_text(*status, disk, loss));
  return printed && loss.is_harmless() ? kOk : kFailed;
}

}  // namespace tenure::cli
