#include "libvirt/guard/helpers.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <functional>

#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// The mode of a descriptor's link shows how the file was opened.
bool writes_any(const std::set<std::string>& files, pid_t pid) {
  const auto descriptors = entries_of(fs::path("/proc") / std::to_string(pid) / "fd");
  return std::ranges::any_of(descriptors, [&](const fs::path& link) {
    std::error_code closed;
    return files.contains(fs::read_symlink(link, closed)) &&
           (fs::symlink_status(link, closed).permissions() & fs::perms::owner_write) !=
               fs::perms::none;
  });
}

}  // namespace

// Two guards would wait for each other.
std::set<pid_t> process_group() {
  const std::string guard = first_line("/proc/self/comm");
  const pid_t group = getpgrp();
  std::set<pid_t> members;
  for (const std::filesystem::path& folder : entries_of("/proc")) {
    const std::string number = folder.filename();
    pid_t pid = 0;
    std::from_chars(number.data(), number.data() + number.size(), pid);
    if (pid > 0 && getpgid(pid) == group && first_line(folder / "comm") != guard)
      members.insert(pid);
  }
  return members;
}

// libvirtd comes first, since it forks before it closes. Its child then moves the descriptor to
// another number, which one look could miss.
bool is_any_written(const std::set<std::string>& files, pid_t libvirtd) {
  const auto look = [&] {
    return writes_any(files, libvirtd) ||
           std::ranges::any_of(process_group(), std::bind_front(writes_any, files));
  };
  if (files.empty()) return false;
  const bool at_first = look();
  return at_first || look();
}

void outlast_helpers(const std::set<pid_t>& before) {
  std::vector<FileDescriptor> helpers;
  for (const pid_t pid : process_group()) {
    if (!before.contains(pid)) helpers.emplace_back(open_pidfd(pid));
  }
  for (const FileDescriptor& helper : helpers) {
    pollfd ended{.fd = helper.get(), .events = POLLIN};
    if (helper) TEMP_FAILURE_RETRY(poll(&ended, 1, -1));
  }
}

}  // namespace tenure::libvirt
