#include "libvirt/guard/helpers.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>

#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/small_files.h"

namespace tenure::libvirt {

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
