#include "cli/votes.h"

#include <fmt/format.h>

#include <future>

#include "cli/ask_daemon.h"
#include "cli/messages.h"
#include "tenure/client.h"

namespace tenure::cli {
namespace {

constexpr std::chrono::seconds kLookEvery{1};

std::optional<Status::Disk> look_at(const std::string& socket, uint32_t disk) {
  const Expected<Status> status = ask_for_hosts(socket);
  if (!status || disk >= status->disks.size()) return std::nullopt;
  return status->disks[disk];
}

Expected<> with_progress(const std::string& socket, uint32_t disk,
                         const std::function<Expected<>(Client&&)>& command) {
  std::future<Expected<>> outcome =
      std::async(std::launch::async, [&] { return Client::connect(socket).and_then(command); });
  for (std::string last; outcome.wait_for(kLookEvery) != std::future_status::ready;) {
    const std::optional<Status::Disk> seen = look_at(socket, disk);
    if (seen && !seen->progress.empty() && std::exchange(last, seen->progress) != seen->progress)
      say_progress(fmt::format("disk {}: {}", disk, last));
  }
  return outcome.get();
}

}  // namespace

Expected<std::string> remove_disk(const std::string& socket, uint32_t disk, bool keep_out) {
  const auto remove = [&](Client&& client) { return client.remove_disk(disk, keep_out); };
  return with_progress(socket, disk, remove).map([&] {
    const std::optional<Status::Disk> seen = look_at(socket, disk);
    return seen && !votes(*seen) ? describe_vote(*seen, disk)
                                 : fmt::format("Disk {} is voted out", disk);
  });
}

Expected<std::string> add_disk(const std::string& socket, uint32_t disk) {
  const auto add = [&](Client&& client) { return client.add_disk(disk); };
  return with_progress(socket, disk, add).map([&] { return fmt::format("Disk {} votes", disk); });
}

}  // namespace tenure::cli
