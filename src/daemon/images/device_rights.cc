#include "daemon/images/device_rights.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/magic.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include <array>
#include <fstream>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <sstream>

#include "platform/file_descriptor.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

struct Credentials {
  uid_t user = 0;
  std::set<gid_t> groups;
  unsigned capable_of = 0;  // The rights that it has whatever a node's mode.
};

// A capability that it has in a user namespace of its own does not reach the host's devices.
Credentials credentials_of(const fs::path& process, uid_t user) {
  Credentials found{user};
  std::ifstream status(process / "status");
  for (std::string line; std::getline(status, line);) {
    std::istringstream words(line);
    std::string key;
    words >> key;
    gid_t group = 0;
    if (key == "Gid:" && words >> group >> group) found.groups.insert(group);  // The effective one.
    while (key == "Groups:" && words >> group) found.groups.insert(group);
    if (uint64_t capabilities = 0; key == "CapEff:" && words >> std::hex >> capabilities) {
      if ((capabilities & CAP_TO_MASK(CAP_DAC_READ_SEARCH)) != 0) found.capable_of = ACL_READ;
      if ((capabilities & CAP_TO_MASK(CAP_DAC_OVERRIDE)) != 0)
        found.capable_of = ACL_READ | ACL_WRITE;
    }
  }
  std::error_code gone;
  if (!equivalent(process / "ns/user", "/proc/self/ns/user", gone)) found.capable_of = 0;
  return found;
}

// Empty unless the path leads through the process's own folder in /proc, which only the process
// itself finds by those names.
std::string within_process(const std::string& path, const fs::path& process) {
  constexpr std::array<std::pair<std::string_view, const char*>, 5> kWays{
      {{"/proc/self/", ""},
       {"/proc/thread-self/", ""},
       {"/dev/fd/", "fd/"},
       {"/dev/stdin", "fd/0"},
       {"/dev/stdout", "fd/1"}}};
  for (const auto& [start, inside] : kWays) {
    if (path.starts_with(start)) return process.native() + "/" + inside + path.substr(start.size());
  }
  return "";
}

struct DeviceNode {
  // Makes only system calls. Any user can show a node through FUSE, and Linux would not open it.
  void look() {
    const FileDescriptor node = root.empty()
                                    ? FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC))
                                    : open_within(root, path);
    if (is_descriptor) lstat(path.c_str(), &descriptor);
    struct statfs system{};
    is_usable = node && fstat(node.get(), &status) == 0 && S_ISBLK(status.st_mode) &&
                fstatfs(node.get(), &system) == 0 && system.f_type != FUSE_SUPER_MAGIC &&
                (system.f_flags & ST_NODEV) == 0;
    if (!is_usable) return;
    std::array<char, 32> link{};
    fmt::format_to_n(link.data(), link.size() - 1, "/proc/self/fd/{}", node.get());
    acl_bytes = getxattr(link.data(), "system.posix_acl_access", &acl, sizeof acl);
  }

  // `right` is ACL_READ or ACL_WRITE. With a list, the group's bits of the mode are its mask.
  bool grants(unsigned right, const Credentials& client) const {
    const auto mode_has = [&](int shift) { return (status.st_mode >> shift & right) != 0; };
    if ((client.capable_of & right) != 0 || (descriptor.st_mode >> 6 & right) != 0) return true;
    if (client.user == status.st_uid) return mode_has(6);
    std::optional<bool> by_group;
    if (acl_bytes <= 0 && client.groups.contains(status.st_gid)) by_group = true;
    const size_t count = acl_bytes <= 0 ? 0 : acl_bytes / sizeof(posix_acl_xattr_entry);
    for (const auto& [tag, rights, id] : std::span(acl.entries).first(count)) {
      if (tag == ACL_USER && id == client.user) return (rights & right) != 0 && mode_has(3);
      if ((tag == ACL_GROUP && client.groups.contains(id)) ||
          (tag == ACL_GROUP_OBJ && client.groups.contains(status.st_gid)))
        by_group = by_group.value_or(false) || (rights & right) != 0;
    }
    return by_group ? *by_group && mode_has(3) : mode_has(0);
  }

  std::string root;  // Empty if the path is the daemon's own.
  std::string path;
  bool is_descriptor = false;
  struct stat descriptor{};  // Of its link in /proc, whose mode shows how it was opened.
  bool is_usable = false;
  struct stat status{};
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 512> entries;
  } acl{};
  ssize_t acl_bytes = 0;
};

}  // namespace

// To take on the client's user and ask Linux would turn off the daemon's core dumps, and the signal
// that ends the process which makes the call.
Result<DeviceRights> rights_to(const Location& device, pid_t client, uid_t user,
                               const MakeCall& make) {
  const fs::path process = fmt::format("/proc/{}", client);
  const fs::path own = within_process(device.path, process);
  const auto node = std::make_shared<DeviceNode>(
      own.empty() ? DeviceNode{process / "root", device.path}
                  : DeviceNode{"", own,
                               own.parent_path() == process / "fd" &&
                                   own.filename().native().find_first_not_of("0123456789") ==
                                       std::string::npos});
  return make(device.path, [node] { node->look(); }).map([&]() -> DeviceRights {
    if (!node->is_usable || node->status.st_rdev != device.device.number) return {};
    const Credentials credentials = credentials_of(process, user);
    return {node->grants(ACL_READ, credentials), node->grants(ACL_WRITE, credentials)};
  });
}

}  // namespace tenure
