#include "platform/disks/nfs_slots.h"

#include <algorithm>
#include <charconv>

#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Linux's limit, and its default for TCP.
constexpr size_t kMostSlots = 65536;

// From lines such as "max_num_slots=128". 0 if there is none.
size_t number_in(const fs::path& file, std::string_view key) {
  size_t number = 0;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(key)) std::from_chars(&line[key.size()], &line[line.size()], number);
  }
  return number;
}

// A transport keeps the setting that it was made with. Linux shows that from 5.15 on, while it is
// connected. 0 otherwise.
size_t own_limit_of(const NfsMount::Transport& transport, const fs::path& root) {
  size_t limit = 0;
  for (const fs::path& group : entries_of(root / "sys/kernel/sunrpc/xprt-switches")) {
    for (const fs::path& one : entries_of(group)) {
      const size_t port = number_in(one / "xprt_info", "src_port=");
      if (port != 0 && std::to_string(port) == transport.port)
        limit = std::max(limit, number_in(one / "xprt_info", "max_num_slots="));
    }
  }
  return limit;
}

}  // namespace

size_t slots_of(const NfsMount::Transport& transport, const fs::path& root) {
  if (const size_t own = own_limit_of(transport, root); own > 0) return own;
  const std::string kind = transport.protocol == "tcp" ? "tcp_max" : transport.protocol;
  const size_t limit = count_in(root / "proc/sys/sunrpc" / (kind + "_slot_table_entries"));
  return std::max(limit > 0 ? limit : kMostSlots, transport.most_slots);
}

Result<> check_nfs_slots(const fs::path& root) {
  const auto is_unbounded = [&](const NfsMount::Transport& transport) {
    return transport.protocol == "tcp" && slots_of(transport, root) >= kMostSlots;
  };
  for (const auto& [mount_point, mount] : nfs_mounts(root / "proc/self/mountstats")) {
    if (mount.read_only || has_a_session(mount)) continue;
    if (std::ranges::none_of(mount.transports, is_unbounded)) continue;
    return failure("the NFS mount {} has {} slots, which would delay every host's failovers",
                   mount_point, kMostSlots);
  }
  return {};
}

}  // namespace tenure
