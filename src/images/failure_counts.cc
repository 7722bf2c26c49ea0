#include "images/failure_counts.h"

#include "images/storage.h"
#include "platform/disks/block_paths.h"
#include "platform/disks/nfs_watch.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Its writes never leave this machine, so each has ended when it returns.
bool is_loop_on_a_local_file(const fs::path& layer) {
  const std::string file = first_line(layer / "loop/backing_file");
  std::error_code missing;
  return fs::is_regular_file(file, missing) && storage_of(file, "/").local;
}

// Any other layer, such as NBD's, RBD's or DRBD's, sends writes where nothing counts them.
bool is_accounted_for(const fs::path& layer) {
  if (!entries_of(layer / "slaves").empty()) return !first_line(layer / "dm/name").empty();
  return !paths_of(layer).empty() || is_loop_on_a_local_file(layer);
}

// A standby path takes no write, and may fail each of multipathd's checks.
Result<std::string> scsi_failures(const fs::path& path) {
  const std::string errors = first_line(path / "device/ioerr_cnt");
  const std::string timeouts = first_line(path / "device/iotmo_cnt");
  if (errors.empty() || timeouts.empty())
    return failure("this kernel does not count the timeouts of {}", path.filename().native());
  const bool stands_by = first_line(path / "device/access_state") == "standby";
  return fmt::format("{} {}", stands_by ? first_line(path / "stat") : errors, timeouts);
}

}  // namespace

Result<FailureCounts> failures_of_device(const fs::path& device) {
  const std::vector<fs::path> stack = stack_of(device);
  if (stack.empty()) return failure("it has been removed");
  if (const auto layer = std::ranges::find_if_not(stack, is_accounted_for); layer != stack.end())
    return failure("nothing counts the failed writes of {}", layer->filename().native());
  FailureCounts counts;
  const PathStates paths(device);
  for (const auto& [path, state] : paths.all()) {
    const bool is_nvme = !state.controller.empty();
    const Result<std::string> failures = is_nvme ? std::string() : scsi_failures(path);
    if (!failures) return failure("{}", failures.error());
    counts.needs_kernel_log |= is_nvme;
    counts.text += fmt::format("{} {} {} {} {} {}\n", path.native(), state.up, state.accessible,
                               state.controller, state.port, *failures);
  }
  return counts;
}

Result<FailureCounts> failures_of_mount(uint64_t mount, const fs::path& process) {
  const auto mounts = nfs_mounts(process / "mountstats");
  FailureCounts counts;
  for (auto [next, end] = mounts.equal_range(mount_point_of(mount, process)); next != end; ++next) {
    const NfsMount& nfs = next->second;
    if (nfs.is_parallel) return failure("nothing counts the failed writes to pNFS's data servers");
    if (nfs.failed_writes.empty()) return failure("this kernel does not count NFS's errors");
    counts.text += nfs.failed_writes;
    for (const NfsMount::Transport& transport : nfs.transports)
      counts.text += transport.connections + ' ';
  }
  if (counts.text.empty()) return failure("nothing counts the failed writes of its file system");
  return counts;
}

}  // namespace tenure
