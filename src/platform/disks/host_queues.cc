#include "platform/disks/host_queues.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "platform/disks/block_paths.h"
#include "platform/disks/nfs_slots.h"
#include "platform/disks/server_mounts.h"
#include "platform/repeat.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Linux's limit. A server may raise a session's slots to it at any time.
constexpr size_t kMostSessionSlots = 1024;

// The entry in class/`kind` that describes a device.
fs::path facts_of(const fs::path& device, const char* kind) {
  return device / kind / device.filename();
}

std::vector<fs::path> children_of(const fs::path& device, std::string_view stem) {
  std::vector<fs::path> children = entries_of(device);
  std::erase_if(children,
                [&](const fs::path& one) { return !one.filename().string().starts_with(stem); });
  return children;
}

std::set<std::string> portals_of_session(const fs::path& session) {
  std::set<std::string> portals;
  for (const fs::path& connection : children_of(session, "connection"))
    portals.insert(first_line(facts_of(connection, "iscsi_connection") / "persistent_address"));
  return portals;
}

// An NVMe controller's address is as in "traddr=10.0.1.1,trsvcid=4420".
std::set<std::string> portals_of(const fs::path& adapter) {
  constexpr std::string_view kKey = "traddr=";
  if (const std::string address = first_line(adapter / "address"); address.starts_with(kKey))
    return {address.substr(kKey.size(), address.find(',') - kKey.size())};
  std::set<std::string> portals;
  for (const fs::path& session : children_of(adapter, "session"))
    portals.merge(portals_of_session(session));
  return portals;
}

std::string driver_of(const fs::path& adapter) {
  return first_line(adapter / "transport") +
         first_line(facts_of(adapter, "scsi_host") / "proc_name");
}

bool is_on_a_fabric(const fs::path& adapter) {
  const std::string port = first_line(facts_of(adapter, "fc_host") / "port_state");
  return !portals_of(adapter).empty() || (!port.empty() && port != "Linkdown");
}

// Only /dev is asked, since a look at a file can hang with its server.
fs::path device_at(const std::string& address, const fs::path& root) {
  struct stat node{};
  if (!address.starts_with("/dev/") || stat(address.c_str(), &node) != 0 || !S_ISBLK(node.st_mode))
    return {};
  return root / fmt::format("sys/dev/block/{}:{}", major(node.st_rdev), minor(node.st_rdev));
}

// Each request takes at least one of the credits that its server has given to the connection.
size_t smb_credits(const fs::path& root) {
  size_t total = 0;
  std::ifstream lines(root / "proc/fs/cifs/DebugData");
  for (std::string line; std::getline(lines, line);) {
    for (const std::string_view key : {"Number of credits: ", "Req On Wire: "}) {
      size_t count = 0;
      if (const size_t at = line.find(key); at != std::string::npos)
        std::from_chars(&line[at + key.size()], &line[line.size()], count);
      total += count;
    }
  }
  return total;
}

}  // namespace

HostQueues::HostQueues(const fs::path& root, const std::vector<LockDisk>& disks) {
  for (const LockDisk& disk : disks) {
    if (disk.address.starts_with("/dev/") && disk.device.empty() && disk.known.empty())
      absent_.insert(portals_.size());
    portals_.push_back(disk.known);
  }
  add_adapters(root, disks);
  add_nbd_devices(root, disks);
  const ServerMounts mounts(root);
  add_nfs_mounts(root, disks, mounts);
  if (mounts.can_write_to_smb) queues_.push_back({{}, smb_credits(root)});
}

// An adapter on no fabric is taken for a local one, unless a lock disk is on one of its kind.
void HostQueues::add_adapters(const fs::path& root, const std::vector<LockDisk>& disks) {
  std::set<fs::path> adapters;
  std::set<std::string> drivers;
  for (size_t disk = 0; disk < disks.size(); ++disk) {
    for (const fs::path& path : paths_of(disks[disk].device)) {
      const fs::path adapter = adapter_of(path);
      portals_[disk].merge(is_iscsi(path) ? portals_of_session(transport_of(path))
                                          : portals_of(adapter));
      drivers.insert(driver_of(adapter));
      adapters.insert(adapter);
    }
  }
  const auto consider = [&](const fs::path& link) {
    std::error_code gone;
    const fs::path adapter = canonical(link, gone);
    if (!gone && (is_on_a_fabric(adapter) || drivers.contains(driver_of(adapter))))
      adapters.insert(adapter);
  };
  for (const fs::path& host : entries_of(root / "sys/class/scsi_host")) consider(host / "device");
  std::ranges::for_each(entries_of(root / "sys/class/nvme"), consider);
  for (const fs::path& adapter : adapters)
    queues_.push_back({portals_of(adapter), limit_of(adapter)});
}

// Linux does not say where one leads, so its name stands for its portal. It has a queue for each
// connection, and a process ID only while it is connected.
void HostQueues::add_nbd_devices(const fs::path& root, const std::vector<LockDisk>& disks) {
  for (size_t disk = 0; disk < disks.size(); ++disk) {
    for (const fs::path& layer : stack_of(disks[disk].device))
      portals_[disk].insert(layer.filename());
  }
  for (const fs::path& device : children_of(root / "sys/block", "nbd")) {
    if (count_in(device / "pid") == 0 || count_in(device / "ro") != 0) continue;
    for (const fs::path& queue : entries_of(device / "mq"))
      queues_.push_back({{device.filename()}, count_in(queue / "nr_tags")});
  }
}

// Mounts of one server in one network namespace share their session, or else their transports.
void HostQueues::add_nfs_mounts(const fs::path& root, const std::vector<LockDisk>& disks,
                                const ServerMounts& mounts) {
  std::map<std::string, Queue> queues;
  std::map<size_t, std::string> servers;  // Of lock disks.
  for (const ServerMounts::Nfs& one : mounts.nfs) {
    const NfsMount& mount = one.mount;
    for (size_t disk = 0; disk < disks.size(); ++disk) {
      if (one.is_own() && disks[disk].address.starts_with(one.point + '/'))
        servers[disk] = mount.server;
    }
    if (mount.read_only) continue;
    if (mount.is_parallel) parallel_mount_ = one.point;
    if (has_a_session(mount)) {
      queues[one.network + mount.server + ' ' + mount.version] = {{mount.server},
                                                                  kMostSessionSlots};
      continue;
    }
    for (size_t place = 0; const NfsMount::Transport& transport : mount.transports) {
      queues[fmt::format("{}{} {} {}", one.network, mount.server, place++, transport.port)] = {
          {mount.server}, slots_of(transport, root)};
    }
  }
  for (const auto& [disk, server] : servers) portals_[disk].insert(server);
  for (auto& [name, queue] : queues) queues_.push_back(std::move(queue));
}

// While a lock LUN is missing, a portal that is nobody's is taken for its array's. Otherwise the
// loss of one LUN would put every host over the bound.
bool HostQueues::may_lead_to(size_t disk, const Queue& queue) const {
  const bool another_is_absent = !absent_.empty() && !absent_.contains(disk);
  const auto is_anothers = [&](const std::string& portal) {
    return !portal.empty() && !portals_[disk].contains(portal) &&
           (another_is_absent || std::ranges::any_of(portals_, [&](const Portals& own) {
              return own.contains(portal);
            }));
  };
  return queue.portals.empty() || !std::ranges::all_of(queue.portals, is_anothers);
}

size_t HostQueues::depth(size_t disk) const {
  size_t total = 0;
  for (const Queue& queue : queues_) total += may_lead_to(disk, queue) ? queue.limit : 0;
  return total;
}

Result<size_t> HostQueues::deepest(std::optional<uint32_t> uncounted) const {
  if (!parallel_mount_.empty() && !uncounted) {
    return failure(
        "the mount {} uses pNFS, whose requests cannot be counted, so a takeover might not outlast "
        "them. Mount it with vers=3 or read-only, or set uncounted_queue in tenure.toml",
        parallel_mount_);
  }
  size_t most = 0;
  for (size_t disk = 0; disk < portals_.size(); ++disk) most = std::max(most, depth(disk));
  return most + uncounted.value_or(0);
}

QueueWatch::QueueWatch(LockDisks addresses, std::optional<uint32_t> uncounted, fs::path root,
                       Duration period)
    : addresses_(std::move(addresses)), uncounted_(uncounted), root_(std::move(root)) {
  look();
  looker_ = repeat_every(period, [this] { look(); });
}

Result<size_t> QueueWatch::depth() const {
  const std::scoped_lock lock(mutex_);
  return depth_;
}

// A session outlasts a path that is removed, and still leads to the same array.
void QueueWatch::look() {
  const std::vector<std::string> addresses = addresses_.addresses();
  disks_.resize(addresses.size());
  for (size_t place = 0; place < addresses.size(); ++place) {
    if (disks_[place].address != addresses[place]) disks_[place] = {addresses[place]};
    disks_[place].device = device_at(addresses[place], root_);
  }
  const HostQueues queues(root_, disks_);
  for (size_t disk = 0; disk < disks_.size(); ++disk) disks_[disk].known = queues.portals(disk);
  const std::scoped_lock lock(mutex_);
  depth_ = queues.deepest(uncounted_);
}

}  // namespace tenure
