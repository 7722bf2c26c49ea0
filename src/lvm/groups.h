#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "lvm/group.h"
#include "platform/file_descriptor.h"

namespace tenure::lvm {

// All of this host's groups. One process at a time has them, or each would take the other's locks
// for leftovers.
class Groups {
 public:
  explicit Groups(std::string socket) : socket_(std::move(socket)) {}

  // Makes them this process's until it ends, with all that an earlier one has left. It fails as
  // kBusy while another has them.
  Expected<> take_charge();
  // Starts a thread that sweeps each group, so this object must never be destroyed.
  void keep_sweeping();

  Group& named(const std::string& name);
  Group* find(const std::string& name);
  std::vector<Group*> all();

 private:
  Group& add(const std::string& name);

  const std::string socket_;
  std::mutex mutex_;
  FileDescriptor charge_;
  std::map<std::string, Group> groups_;
  std::once_flag sweeping_;
};

}  // namespace tenure::lvm
