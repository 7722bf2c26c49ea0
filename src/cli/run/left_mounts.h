#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace tenure::cli {

// A file system goes on writing to its device for as long as it is mounted. So those that become
// writable during a command, and stay so, count as processes that the command left running.
//
// The daemon knows which were mounted from the holder's cgroup. This is for the others, such as a
// login's or systemd-mount's, where nothing shows who asked. Those on the devices that the job
// names are taken to be the command's. If it names none, any might be.
class LeftMounts {
 public:
  // Make it just before the command starts.
  explicit LeftMounts(std::set<std::string> named_devices);

  // The devices of all that have become writable, whoever mounted them.
  std::set<dev_t> newcomers() const;
  // Those that may be the command's. `may_have_mounted` is false for a command that was one
  // program, and not `mount`.
  std::set<dev_t> find(bool may_have_mounted) const;
  static void await_end(dev_t device);

 private:
  std::set<std::string> named_devices_;
  std::set<dev_t> before_;
};

}  // namespace tenure::cli
