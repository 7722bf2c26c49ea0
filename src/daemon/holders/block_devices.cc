#include "daemon/holders/block_devices.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <future>
#include <set>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "daemon/holders/procfs.h"
#include "platform/disks/block_paths.h"
#include "platform/small_files.h"

namespace tenure::block_devices {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const Node& node) {
  return fmt::format("/sys/dev/block/{}:{}", major(node.number), minor(node.number));
}

// Returns the status with which `work` ended, in a process of its own. A thread that is stuck on a
// device would hold up the daemon's exec or exit, and so get the host reset at the next restart.
//
// The calling thread first leaves the daemon's table of descriptors, for good. A child with a copy
// of a disk's connection would keep it open after the daemon had aborted it. A fork would not do:
// it can move a page from under a direct read. So `work` shares the daemon's memory, and may make
// only system calls.
template <typename Work>
Result<int> in_a_process(const Work& work) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  pthread_setname_np(pthread_self(), kWaitingThread);
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0)
    return failure("cannot close descriptors: {}", std::strerror(errno));
  // NOLINTBEGIN(clang-analyzer-*fork,bugprone-unsafe-functions): no program does only this.
  const pid_t child = vfork();
  if (child == 0) _exit(work());
  // NOLINTEND(clang-analyzer-*fork,bugprone-unsafe-functions)
  if (child < 0) return failure("cannot start a process: {}", std::strerror(errno));
  int status = -1;
  waitpid(child, &status, 0);
  if (!WIFEXITED(status)) return failure("a write-back ended with wait status {}", status);
  return WEXITSTATUS(status);
}

// A loop device can pass its writes on to the cache of its file.
bool has_second_cache(const Node& node) {
  return std::ranges::any_of(stack_of(folder_of(node)), [](const fs::path& layer) {
    return first_line(layer / "loop/dio") == "0";
  });
}

// Opening a drive that has no medium can make it look for one.
bool is_writable(const Node& node) {
  return first_line(folder_of(node) / "size") != "0" && first_line(folder_of(node) / "ro") != "1";
}

// Runs `call` on each path's place in the list, and returns whether they all succeeded.
template <typename Call>
Result<bool> call_on_each(const std::vector<const char*>& paths, const Call& call,
                          const Delay& delay_at) {
  if (paths.empty()) return true;
  std::atomic<size_t> place = 0;
  const auto work = [&] {
    while (call(place)) {
      if (place + 1 == paths.size()) return 0;
      ++place;
    }
    return 1;
  };
  auto status = std::async(std::launch::async, [&] { return in_a_process(work); });
  while (status.wait_for(100ms) != std::future_status::ready) delay_at(paths[place]);
  return status.get().map([](int code) { return code == 0; });
}

// A write that fails is left to LostWrites.
bool write_back_one(const char* path, bool needs_flush) {
  const int device = open(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW);
  if (device < 0) return errno == ENXIO || errno == ENOMEDIUM;
  if (needs_flush) fdatasync(device);
  // After an error it would skip its last steps, so they are asked for apart.
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WAIT_AFTER);
  posix_fadvise(device, 0, 0, POSIX_FADV_DONTNEED);
  close(device);
  return true;
}

// Any answer will do, even an error.
bool read_a_sector(const char* path) {
  alignas(4096) std::array<char, 4096> sector;
  const int device = open(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_DIRECT);
  if (device < 0) return true;
  std::ignore = read(device, sector.data(), sector.size());
  close(device);
  return true;
}

uint64_t count_in_flight(const Node& node) {
  uint64_t reads = 0;
  uint64_t writes = 0;
  std::istringstream(procfs::text_of(folder_of(node) / "inflight")) >> reads >> writes;
  return writes;
}

uint64_t count_ended(const Node& node) {
  constexpr size_t kWrites = 4;
  constexpr size_t kDiscards = 11;
  std::array<uint64_t, kDiscards + 1> counts{};
  std::istringstream words(procfs::text_of(folder_of(node) / "stat"));
  for (uint64_t& count : counts) words >> count;
  return counts[kWrites] + counts[kDiscards];
}

// A release waits for this, and std::filesystem takes several times as long over thousands.
void for_each_in(const fs::path& folder, const std::function<void(int, const dirent&)>& visit) {
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(folder.c_str()), closedir);
  if (!listing && errno == ENOENT) return;
  for (const dirent* entry = nullptr; listing && (errno = 0, entry = readdir(listing.get()));)
    visit(dirfd(listing.get()), *entry);
  if (errno != 0)
    throw std::system_error(errno, std::generic_category(), "cannot list " + folder.string());
}

void add_nodes(const std::string& folder, std::vector<Node>& found) {
  for_each_in(folder, [&](int listing, const dirent& entry) {
    struct stat node{};
    if ((entry.d_type != DT_BLK && entry.d_type != DT_UNKNOWN) ||
        fstatat(listing, entry.d_name, &node, AT_SYMLINK_NOFOLLOW) != 0 || !S_ISBLK(node.st_mode))
      return;
    const uint64_t changed_us = node.st_ctim.tv_sec * 1'000'000 + node.st_ctim.tv_nsec / 1000;
    found.push_back({folder + "/" + entry.d_name, node.st_rdev, changed_us});
  });
}

}  // namespace

// A few drivers' names have a folder, which sysfs writes with a "!". Without udev, the device
// mapper makes nodes of its own.
std::vector<Node> nodes() {
  std::set<std::string> folders{"/dev", "/dev/mapper"};
  for_each_in("/sys/class/block", [&](int, const dirent& device) {
    if (std::strchr(device.d_name, '!') == nullptr) return;
    std::string name = device.d_name;
    std::ranges::replace(name, '!', '/');
    folders.insert("/dev/" + name.substr(0, name.rfind('/')));
  });
  std::vector<Node> found;
  for (const std::string& folder : folders) add_nodes(folder, found);
  return found;
}

Result<bool> write_back(const std::vector<Node>& nodes, const Delay& delay) {
  std::vector<const char*> paths;
  std::vector<bool> needs_flush;
  for (const Node& node : nodes) {
    if (!is_writable(node)) continue;
    paths.push_back(node.path.c_str());
    needs_flush.push_back(has_second_cache(node));
  }
  return call_on_each(
      paths, [&](size_t place) { return write_back_one(paths[place], needs_flush[place]); },
      [&](const std::string& path) { delay("the page cache of " + path + " to be written back"); });
}

Result<> await_path(const Node& node, const Delay& delay) {
  const auto call = [&](size_t) { return read_a_sector(node.path.c_str()); };
  const auto delay_at = [&](const std::string& path) { delay("what is queued for " + path); };
  return call_on_each({node.path.c_str()}, call, delay_at).map([](bool) {});
}

Result<> sync_host(const Delay& delay) {
  delay("the page cache to be written back");
  const auto work = [] {
    sync();
    return 0;
  };
  return std::async(std::launch::async, [&] { return in_a_process(work); }).get().map([](int) {});
}

bool has_writes_in_flight(const Node& node) { return count_in_flight(node) != 0; }

void await_writes_in_flight(const Node& node, const Delay& delay) {
  constexpr Duration kLongestPause = 50ms;
  const uint64_t in_flight = count_in_flight(node);
  if (in_flight == 0) return;
  const uint64_t enough = count_ended(node) + in_flight;
  delay("a write that is in flight to " + node.path);
  for (Duration pause = 100us; has_writes_in_flight(node) && count_ended(node) < enough;
       pause = std::min(2 * pause, kLongestPause)) {
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace tenure::block_devices
