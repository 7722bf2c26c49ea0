#include "daemon/holders/late_writes.h"

#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "daemon/holders/borrowers.h"
#include "daemon/holders/device_arrays.h"
#include "daemon/holders/file_servers.h"
#include "daemon/holders/shared_wait.h"
#include "daemon/holders/storage_ports.h"
#include "daemon/holders/unsent_bytes.h"
#include "platform/clock.h"
#include "platform/io_rings.h"

namespace tenure {
namespace {

using block_devices::Node;

bool contains(const auto& numbers, dev_t number) {
  return std::ranges::count(numbers, number) != 0;
}

Result<> search_for_borrowers(const Delay& delay) {
  borrowers::await_returns(delay);
  return {};
}

Result<> search_for_rings(const Delay& delay) {
  delay("the requests of a closed io_uring ring");
  return io_rings::visible() ? io_rings::await_teardowns() : Result<>();
}

Result<> search_file_servers(const Delay& delay) {
  return LateWrites::check_visible() ? FileServers().await_writes(delay) : Result<>();
}

// Hundreds of holders can end at once.
template <Result<> (*search)(const Delay&)>
Result<> shared(const Delay& delay) {
  // It is never destroyed, as a thread may still wait while the daemon exits.
  static SharedWait& wait = *new SharedWait(search);
  return wait(delay);
}

Result<> await_borrowers(const Delay& delay) { return shared<search_for_borrowers>(delay); }
Result<> await_rings(const Delay& delay) { return shared<search_for_rings>(delay); }
Result<> await_file_servers(const Delay& delay) { return shared<search_file_servers>(delay); }

Result<> await_sockets(Duration granted, const Delay& delay) {
  const FileServers servers;
  return unsent_bytes::await_delivery({servers.nfs_has_given_up(), servers.uses_cephfs()}, granted,
                                      delay);
}

}  // namespace

LateWrites::LateWrites(LockDisks lock_disks) : lock_disks_(std::move(lock_disks)) {
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no child would have a status.
  unsent_bytes::start_dating();
  note_ports_of_servers(lock_disks_.addresses());
}

Result<> LateWrites::check_visible() {
  // Settled at the start, so that a failure later is never taken for a reason not to wait.
  static const bool kVisible = io_rings::visible() && borrowers::visible();
  if (kVisible) return {};
  return failure(
      "the kernel's threads are hidden, or their stacks are, so a dead holder's writes cannot all "
      "be awaited: run tenured as root, in the host's PID namespace");
}

Result<bool> LateWrites::await(const Scope& scope, const Delay& delay) try {
  if (!scope.images.empty()) {
    std::set<dev_t> opened = ImageDevices::opened_in(ledger::read(scope.ledger));
    opened.insert(scope.written.devices.begin(), scope.written.devices.end());
    const std::optional<ImageDevices> devices = ImageDevices::of(scope.images, opened);
    if (const std::optional<Reach> reach = devices ? reach_of(*devices) : std::nullopt)
      return await_images(*devices, *reach, scope, delay).map([] { return true; });
  }
  const Reach reach = reach_of(scope);
  Result<> ended = scope.runs() ? await_running(reach, scope, delay) : Result<>();
  if (ended && scope.holder != Holder::kRunning) {
    const bool may_have_written = scope.holder == Holder::kFailed || reach.any();
    ended = may_have_written ? await_ended(scope, delay) : await_sockets(scope.granted, delay);
  }
  return ended.map([&] { return reach.any(); });
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

// Unset if one has no node, through which its cache could be written back.
std::optional<LateWrites::Reach> LateWrites::reach_of(const ImageDevices& devices) {
  Reach reach;
  std::set<dev_t> unseen = devices.all();
  for (Node& node : block_devices::nodes()) {
    unseen.erase(node.number);
    if (devices.all().contains(node.number)) reach.devices.push_back(std::move(node));
  }
  return unseen.empty() ? std::optional(reach) : std::nullopt;
}

// A file system on them has been awaited already. Unless they are closed, nothing shows whose rings
// and AIO are for them, so all count.
Result<> LateWrites::await_images(const ImageDevices& devices, const Reach& reach, Scope scope,
                                  const Delay& delay) const {
  // The kernel closes an ended process's ring a moment later, and udev then reads the device.
  constexpr Duration kTimeToClose = 500ms;
  const Time deadline = host_now() + (devices.are_counted() && !scope.runs() ? kTimeToClose : 0s);
  bool closed = devices.are_closed();
  for (; !closed && host_now() < deadline; closed = devices.are_closed())
    std::this_thread::sleep_for(5ms);

  scope.image_disks = ~DiskSet();  // None of them is excused.
  Result<> ended = !closed && scope.runs() ? await_running(reach, scope, delay) : Result<>();
  if (!ended || scope.holder == Holder::kRunning) return ended;
  if (!closed) {
    const auto await_cache = [&] { return write_back(reach, scope.image_disks, delay); };
    ended = await_borrowers(delay)
                .and_then(await_cache)
                .and_then([&] { return await_rings(delay); })
                .and_then(await_cache);
  }
  // A write that the kernel has given up on can still be in its socket to the array.
  return ended.and_then([&] { return unsent_bytes::await_kernels_delivery(scope.granted, delay); });
}

std::optional<DiskSet> LateWrites::arrays_within_reach(ledger::Id ledger) const try {
  std::set<dev_t> devices = ImageDevices::opened_in(ledger::read(ledger));
  for (const Mount& mount : all_mounts(system_root())) {
    if (mount.writable && is_cluster_file_system(mount))
      devices.insert(block_devices::number_at(mount.source).value_or(0));
  }
  if (devices.empty()) return std::nullopt;
  const DeviceArrays arrays(lock_disks_, image_map_);
  std::erase_if(devices, std::bind_front(&DeviceArrays::is_local, &arrays));
  DiskSet disks;
  for (const dev_t device : devices) {
    const DiskSet known = arrays.known_for(device);
    disks |= known.any() ? known : ~DiskSet();
  }
  return disks;
} catch (const std::system_error&) {
  return ~DiskSet();
}

void LateWrites::date_mounts() try { mounts_.read_table(); } catch (const std::system_error&) {
  return;  // The next wait finds them, and takes them for newer than they are.
}

// A write leaves its time on the node that it went through. So a holder that had only the host's
// nodes cannot have written to a device whose nodes are all older.
LateWrites::Reach LateWrites::reach_of(const Scope& scope) {
  const wire::Written& written = scope.written;
  const ledger::Entries ledger = ledger::read(scope.ledger);
  const Mounts::Survey mounts = mounts_.survey(written);
  struct stat folder{};
  const bool other_nodes = stat("/dev", &folder) != 0 || written.device_folder != folder.st_dev;
  Reach reach{.whole_host = mounts.may_have_cached ||
                            (other_nodes && !mounts.full_of_nodes.contains(folder.st_dev)),
              .servers = mounts.has_servers};
  std::set<dev_t> unseen(written.devices.begin(), written.devices.end());
  for (Node& node : block_devices::nodes()) {
    const bool is_open = unseen.erase(node.number) != 0;
    const bool by_this_node = node.changed_us >= written.since_us;
    const bool by_another =
        (other_nodes || ledger.opened.contains(node.number)) && !mounts.local.contains(node.number);
    if (!is_open && !ledger.opened.contains(node.number)) reach.by_others.insert(node.number);
    if (is_open || ((by_this_node || by_another) && !contains(lock_disks_.devices(), node.number)))
      reach.devices.push_back(std::move(node));
  }
  reach.whole_host |= !unseen.empty();
  return reach;
}

Result<> LateWrites::write_back(const Reach& reach, DiskSet image_disks, const Delay& delay) const {
  std::optional<DeviceArrays> arrays;  // Only a stall makes it worth finding out.
  const auto is_elsewhere = [&](dev_t device) {
    if (!arrays) arrays.emplace(lock_disks_, image_map_);
    return (!image_disks.all() && arrays->is_on_none_of(image_disks, device)) ||
           (reach.by_others.contains(device) && arrays->is_local(device));
  };
  return block_devices::write_back(reach.devices, is_elsewhere, delay).and_then([&](bool done) {
    return done && !reach.whole_host ? Result<>() : shared<block_devices::sync_host>(delay);
  });
}

// Nothing says which requests are a running process's, but they can only be among the device's.
Result<> LateWrites::await_running(const Reach& reach, const Scope& scope,
                                   const Delay& delay) const {
  const wire::Written& written = scope.written;
  // If nothing is known of the holder, it may have a ring, and any device open.
  const bool asynchronous = written.asynchronous || written.since_us == 0;
  if (Result<> cached = write_back(reach, scope.image_disks, delay); !cached) return cached;
  bool may_be_a_closed_rings = false;
  for (const Node& node : reach.devices) {
    if (contains(written.devices, node.number) ||
        (asynchronous && node.changed_us >= written.since_us)) {
      Result<> flowing = asynchronous ? block_devices::await_path(node, delay) : Result<>();
      if (!flowing) return flowing;
      block_devices::await_writes_in_flight(node, delay);
    } else {
      may_be_a_closed_rings = may_be_a_closed_rings || block_devices::has_writes_in_flight(node);
    }
  }
  return may_be_a_closed_rings ? await_rings(delay) : Result<>();
}

// Each step can leave work for a later one. An address space keeps its rings open, a write to a
// loop device ends in its file's cache, and a request that is given up stays in its socket.
Result<> LateWrites::await_ended(const Scope& scope, const Delay& delay) {
  const auto await_cache = [&] { return write_back(reach_of(scope), scope.image_disks, delay); };
  return await_borrowers(delay)
      .and_then(await_cache)
      .and_then([&] { return await_rings(delay); })
      .and_then(await_cache)
      .and_then([&] { return await_file_servers(delay); })
      .and_then([&] { return await_sockets(scope.granted, delay); });
}

}  // namespace tenure
