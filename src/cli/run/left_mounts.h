#pragma once

#include <map>
#include <set>
#include <string>

namespace tenure::cli {

// A file system goes on writing to its device for as long as it is mounted. So those that become
// writable during a command, and stay so, count as processes that the command left running.
//
// Nothing shows who mounted one. Those on the devices that the job names are taken to be the
// command's. If it names none, any might be.
class LeftMounts {
 public:
  // Make it just before the command starts.
  explicit LeftMounts(std::set<std::string> named_devices);

  // All that have become writable, whoever mounted them.
  std::set<std::string> newcomers() const;
  // The devices of those that may be the command's. `may_have_mounted` is false for a command that
  // was one program, and not `mount`.
  std::set<std::string> find(bool may_have_mounted) const;
  bool still_writes(const std::string& device) const;

 private:
  bool is_on_a_named_device(const std::string& device) const;

  std::set<std::string> named_devices_;
  std::map<std::string, bool> before_;  // Whether each source was writable.
};

}  // namespace tenure::cli
