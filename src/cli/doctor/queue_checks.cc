#include "cli/doctor/doctor.h"
#include "platform/disks/host_queues.h"
#include "platform/disks/nfs_slots.h"

namespace tenure::doctor {
namespace {

constexpr const char* kShortenQueues =
    "Raise that with `tenure maintain --queue`, or lower iSCSI's cmds_max, or NVMe's "
    "--nr-io-queues and --queue-size. For NFS 3 and 4.0, lower sunrpc.tcp_max_slot_table_entries "
    "and mount again. For SMB, have the server give fewer credits, or mount read-only";

}  // namespace

void check_queues(const Machine& machine, const Config& config, const Devices& devices,
                  const Cluster& cluster, Findings& findings) {
  Check check(findings, "queue-depth");
  if (const Result<> bounded = check_nfs_slots(machine.root); !bounded)
    check.fail(bounded.error(), kNfsSlotsRemedy);
  std::vector<HostQueues::LockDisk> locks;
  locks.reserve(devices.size());
  for (size_t place = 0; place < devices.size(); ++place)
    locks.push_back({config.disks[place], devices[place].value_or("")});
  const HostQueues queues(machine.root, locks);
  if (const Result<size_t> counted = queues.deepest(config.uncounted_queue); !counted)
    return check.fail(counted.error(),
                      "Until then this host joins no cluster and is granted nothing");

  for (size_t place = 0; place < locks.size(); ++place) {
    if (locks[place].address == kNoDisk) continue;
    const size_t depth = queues.depth(place) + config.uncounted_queue.value_or(0);
    if (depth == 0) continue;
    const std::string summary = fmt::format(
        "this host can have {} requests in flight to the array of disk {}", depth, place);
    if (cluster.disks == 0 || depth <= cluster.queue_bound) {
      check.ok(summary);
    } else {
      check.fail(fmt::format("{}, but a takeover outlasts only {}", summary, cluster.queue_bound),
                 kShortenQueues);
    }
  }
}

}  // namespace tenure::doctor
