#include "daemon/holders/block_devices.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/dqblk_xfs.h>
#include <sys/quota.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "daemon/holders/device_calls.h"
#include "daemon/holders/flag_notes.h"
#include "images/read_only.h"
#include "platform/disks/block_paths.h"
#include "platform/procfs.h"
#include "platform/small_files.h"

namespace tenure::block_devices {
namespace {

namespace fs = std::filesystem;

using device_calls::Call;

fs::path folder_of(const Node& node) { return block_devices::folder_of(node.number); }

// A loop device can pass its writes on to the cache of its file.
bool has_second_cache(const Node& node) {
  return std::ranges::any_of(stack_of(folder_of(node)), [](const fs::path& layer) {
    return first_line(layer / "loop/dio") == "0";
  });
}

// Opening a drive that has no medium can make it look for one. A line is "8 16 1048576 sdb".
std::map<dev_t, std::string> names_with_a_medium() {
  const std::string text = procfs::text_of("/proc/partitions");
  std::istringstream words(text.substr(std::min(text.find('\n'), text.size())));
  std::map<dev_t, std::string> names;
  uint64_t size = 0;
  for (uint32_t high = 0, low = 0; words >> high >> low >> size;)
    words >> names[makedev(high, low)];
  return names;
}

// A flag that is set for a moment leaves the dirty pages that there were.
bool is_writable(const Node& node) {
  return first_line(folder_of(node) / "size") != "0" &&
         (!is_read_only(node.number) || flag_notes::has(BlockDevice::with_number(node.number)));
}

// A write that fails is left to LostWrites.
template <bool kNeedsFlush>
bool write_back_one(const char* path) {
  const int device = open(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW);
  if (device < 0) return errno == ENXIO || errno == ENOMEDIUM;
  if (kNeedsFlush) fdatasync(device);
  // After an error it would skip its last steps, so they are asked for apart.
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  sync_file_range(device, 0, 0, SYNC_FILE_RANGE_WAIT_AFTER);
  close(device);
  return true;
}

Call call_to_write_back(const Node& node) {
  return {has_second_cache(node) ? write_back_one<true> : write_back_one<false>, node.path};
}

bool drop_pages_of_one(const char* path) {
  const int device = open(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW);
  if (device < 0) return true;
  posix_fadvise(device, 0, 0, POSIX_FADV_DONTNEED);
  close(device);
  return true;
}

// quotactl finds a file system by its device. It waits while one is being mounted or unmounted.
int quota_error_of(const char* path, unsigned question = Q_GETFMT) {
  uint32_t format = 0;
  const auto command = static_cast<int>(QCMD(question, USRQUOTA));
  return quotactl(command, path, 0, reinterpret_cast<caddr_t>(&format)) == 0 ? 0 : errno;
}

// The first is for a file system with quotas off, and the second for a kind that has none.
bool has_no_file_system(const char* path) {
  const int error = quota_error_of(path);
  return error != ESRCH && error != ENOSYS && error != 0;
}

// Despite its name, that request only fails for one that is read-only, even with quotas off.
template <int kError>
bool has_state(const char* path) {
  return quota_error_of(path, Q_XQUOTASYNC) == kError;
}

bool answers_yes(const Call& question) {
  const Result<std::set<std::string>> others = device_calls::ask_all({question});
  if (!others) throw std::system_error(EAGAIN, std::generic_category(), others.error());
  return others->empty();
}

bool sync_all(const char* /*unused*/) {
  sync();
  return true;
}

device_calls::GivesUp never_but_tell(const Delay& delay, std::string cause) {
  return [&delay, cause = std::move(cause)](const std::string&, Duration) {
    delay(cause);
    return false;
  };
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

Node node_at(std::string path, const struct stat& node) {
  const uint64_t changed_us = node.st_ctim.tv_sec * 1'000'000 + node.st_ctim.tv_nsec / 1000;
  return {std::move(path), node.st_rdev, changed_us};
}

void add_nodes(const std::string& folder, std::vector<Node>& found) {
  for_each_in(folder, [&](int listing, const dirent& entry) {
    struct stat node{};
    if ((entry.d_type != DT_BLK && entry.d_type != DT_UNKNOWN) ||
        fstatat(listing, entry.d_name, &node, AT_SYMLINK_NOFOLLOW) != 0 || !S_ISBLK(node.st_mode))
      return;
    found.push_back(node_at(folder + "/" + entry.d_name, node));
  });
}

}  // namespace

fs::path folder_of(dev_t device) {
  return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
}

std::optional<dev_t> number_at(const std::string& path) {
  struct stat node{};
  if (path.starts_with("/dev/") && stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode))
    return node.st_rdev;
  return std::nullopt;
}

// RESOLVE_NO_XDEV would refuse an absolute link, which passes through the root.
std::optional<dev_t> number_within_dev(const std::string& path) {
  constexpr int kMostSteps = 256;
  struct stat top{};
  if (!path.starts_with("/dev/") || stat("/dev", &top) != 0) return std::nullopt;
  const fs::path whole = path;
  std::deque<fs::path> parts(whole.begin(), whole.end());
  fs::path folder;
  struct stat node{};
  for (int step = 0; !parts.empty() && step < kMostSteps; ++step) {
    const fs::path next = (folder / parts.front()).lexically_normal();
    parts.pop_front();
    const bool is_root = next == "/";
    if (!is_root && next != "/dev" && !next.native().starts_with("/dev/")) return std::nullopt;
    if (lstat(next.c_str(), &node) != 0 || (!is_root && node.st_dev != top.st_dev))
      return std::nullopt;
    std::error_code no_link;
    const fs::path target = read_symlink(next, no_link);
    parts.insert(parts.begin(), target.begin(), target.end());
    if (no_link) folder = next;
  }
  return parts.empty() && S_ISBLK(node.st_mode) ? std::optional(node.st_rdev) : std::nullopt;
}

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

std::vector<Node> nodes_with_a_medium(const FileSystems& left_out) {
  std::vector<Node> found;
  std::set<dev_t> elsewhere;  // Listing all nodes takes much longer.
  for (const auto& [number, name] : names_with_a_medium()) {
    if (left_out.contains(number)) continue;
    const std::string path = "/dev/" + name;
    struct stat node{};
    const bool is_there =
        lstat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode) && node.st_rdev == number;
    is_there ? found.push_back(node_at(path, node)) : void(elsewhere.insert(number));
  }
  for (Node& node : elsewhere.empty() ? std::vector<Node>() : nodes()) {
    if (elsewhere.contains(node.number)) found.push_back(std::move(node));
  }
  return found;
}

std::vector<dev_t> with_file_systems(const std::vector<Node>& asked) {
  static const bool kCanAsk = quota_error_of("/dev/null") == ENOTBLK;
  if (!kCanAsk) return {};
  std::vector<Call> calls;
  calls.reserve(asked.size());
  for (const Node& node : asked) calls.push_back({has_no_file_system, node.path});
  const Result<std::set<std::string>> paths = device_calls::ask_all(calls);
  if (!paths) throw std::system_error(EAGAIN, std::generic_category(), paths.error());
  std::vector<dev_t> found;
  for (const Node& node : asked) {
    if (paths->contains(node.path)) found.push_back(node.number);
  }
  return found;
}

void ask_about_unseen(FileSystems& mounted) {
  for (auto& [device, file_system] : mounted) {
    if (!file_system.unseen) continue;
    const std::string path = device_path_of(device);
    const bool writable = answers_yes({has_state<0>, path});
    if (!writable && !answers_yes({has_state<EROFS>, path})) continue;
    file_system.writable = writable;
    file_system.unseen = false;
  }
}

bool is_package(dev_t device) {
  const std::string file = first_line(folder_of(device) / "loop/backing_file");
  return is_read_only(device) && !file.empty() && !number_within_dev(file);
}

Result<bool> write_back(const std::vector<Node>& nodes,
                        const std::function<bool(dev_t)>& is_excused, const Delay& delay) {
  std::vector<Call> calls;
  for (const Node& node : nodes) {
    if (is_writable(node)) calls.push_back(call_to_write_back(node));
  }
  return device_calls::make_all(calls, [&](const std::string& path, Duration asleep) {
    if (asleep > 0s && is_excused(std::ranges::find(nodes, path, &Node::path)->number)) return true;
    delay("the page cache of " + path + " to be written back");
    return false;
  });
}

Result<> write_back_flagged(const std::vector<Node>& nodes, const Delay& delay) {
  std::vector<Call> calls;
  std::ranges::transform(nodes, std::back_inserter(calls), call_to_write_back);
  return device_calls::make_all(calls, never_but_tell(delay, "the page cache to be written back"))
      .and_then([&](bool done) { return done ? Result<>() : sync_host(delay); });
}

Result<> drop_pages(const std::vector<Node>& nodes) {
  std::vector<Call> calls;
  calls.reserve(nodes.size());
  for (const Node& node : nodes) calls.push_back({drop_pages_of_one, node.path});
  const auto gives_up = [](const std::string&, Duration asleep) { return asleep >= 1s; };
  return device_calls::make_all(calls, gives_up).map([](bool) {});
}

Result<> await_path(const Node& node, const Delay& delay) {
  return device_calls::make_all({{read_a_sector, node.path}},
                                never_but_tell(delay, "what is queued for " + node.path))
      .map([](bool) {});
}

Result<> sync_host(const Delay& delay) {
  return device_calls::make_all({{sync_all, ""}},
                                never_but_tell(delay, "the page cache to be written back"))
      .map([](bool) {});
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
