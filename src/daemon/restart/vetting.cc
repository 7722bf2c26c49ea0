#include "daemon/restart/vetting.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "platform/disks/disk_list.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/unix_socket.h"
#include "protocol/notebook.h"
#include "protocol/storage/disk_status.h"
#include "protocol/storage/identify.h"

namespace tenure {
namespace {

constexpr std::string_view kFit = "could succeed\n";
constexpr Duration kPatienceWithDisks = 5s;
constexpr Duration kPatienceWithProgram = 15s;

std::string describe(const Heritage& heritage) {
  return fmt::format("notebook format {}, socket {}, watchdog socket {}, cluster {:016x}",
                     Notebook::kFormat, heritage.socket, heritage.watchdog_socket,
                     heritage.cluster);
}

std::string read_until_closed(int pipe) {
  constexpr size_t kMostBytes = 1024;
  std::string said;
  std::array<char, kMostBytes> bytes;
  pollfd event{pipe, POLLIN, 0};
  while (said.size() < kMostBytes && poll(&event, 1, kPatienceWithProgram / 1ms) == 1) {
    const ssize_t count = read(pipe, bytes.data(), bytes.size());
    if (count <= 0) break;
    said.append(bytes.data(), count);
  }
  return said;
}

Result<ClusterId> cluster_on(EventLoop& loop, const DiskList& list) {
  Disks disks(loop.scheduler(), list.pointers());
  const auto identified = loop.complete(
      with_deadline(loop.scheduler(), loop.now() + kPatienceWithDisks, identify(disks)));
  if (!identified) return failure("{}", trouble_with(disks).value_or("the disks did not answer"));
  return identified->map([&] { return disks.cluster().id; });
}

Result<> check_fit(EventLoop& loop, const std::string& asked, Heritage own,
                   const std::vector<std::string>& disks) {
  if (auto feeder = connect_unix(loop.io(), own.watchdog_socket); !feeder)
    return failure("{}", feeder.error());
  const std::filesystem::path folder = std::filesystem::path(own.socket).remove_filename() / ".";
  if (faccessat(AT_FDCWD, folder.c_str(), W_OK | X_OK, AT_EACCESS) != 0)
    return failure("cannot use the folder of {}: {}", own.socket, std::strerror(errno));
  // A daemon that has seen no cluster holds nothing, and may be waiting for better settings.
  if (asked == describe(own)) return {};
  // Opened as the daemon will open them, which shows an address that takes no durable writes.
  const auto list = DiskList::open(loop, disks);
  const auto cluster = list.and_then([&](const DiskList& open) { return cluster_on(loop, open); });
  if (!cluster) return failure("{}", cluster.error());
  own.cluster = *cluster;
  if (asked != describe(own)) return failure("it has {}, and not {}", describe(own), asked);
  return {};
}

}  // namespace

// Only its words count, since any program can exit with 0.
Result<> ask_if_fit(const std::string& program, std::vector<std::string> arguments,
                    const Heritage& heritage) {
  arguments.insert(arguments.begin() + 1, fmt::format("{}={}", kVetOption, describe(heritage)));
  std::array<int, 2> ends{-1, -1};
  int error = pipe2(ends.data(), O_CLOEXEC) == 0 ? 0 : errno;
  const FileDescriptor ours(ends[0]);
  FileDescriptor theirs(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, theirs.get(), output);
  // If its exec were slow, a copy of a disk's connection would stay open after an abort.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  if (error == 0) {
    error = posix_spawn(&child, program.c_str(), &actions, nullptr, pointers_to(arguments).data(),
                        environ);
  }
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return failure("cannot run {}: {}", program, std::strerror(error));

  theirs.reset();
  const std::string said = read_until_closed(ours.get());
  kill(child, SIGKILL);
  // One that is stuck on a disk cannot be waited for.
  std::thread([child] { waitpid(child, nullptr, 0); }).detach();
  if (said.ends_with(kFit)) return {};
  return failure("{} could not take over: {}", program,
                 said.empty() ? "it gave no answer" : said.substr(0, said.find('\n')));
}

bool answer_vetting(EventLoop& loop, const std::string& asked, Heritage own,
                    const std::string& host_name, const std::vector<std::string>& disks) {
  const Result<> fit = check_host_name(host_name).and_then(
      [&] { return check_fit(loop, asked, std::move(own), disks); });
  fmt::print("{}", fit ? std::string(kFit) : fit.error() + "\n");
  std::fflush(stdout);
  return fit.has_value();
}

}  // namespace tenure
