#pragma once

// The paths by which Linux reaches a shared block device, as sysfs shows them.

#include <chrono>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace tenure {

// The folders of a block device and of all that it is built on, with a partition's whole device
// in its place. `device` is a folder in sysfs, such as /sys/dev/block/254:0.
std::vector<std::filesystem::path> stack_of(const std::filesystem::path& device);

// Whether one of those is dm-multipath's.
bool is_multipath(const std::filesystem::path& device);
std::string wwid_of(const std::filesystem::path& multipath);
// As the kernel gives it for one SCSI or NVMe device.
std::string wwid_of_lun(const std::filesystem::path& device);
// The WWID of the LUN that the device is, or is a partition or the multipath map of, if that is of
// a kind that is unique in the world. A volume that can move between LUNs has none.
std::string unique_wwid_of(const std::filesystem::path& device);

// The folders of the SCSI and NVMe devices at the bottom of that stack: one for each path.
std::vector<std::filesystem::path> paths_of(const std::filesystem::path& device);
// The folder of a SCSI path's iSCSI session or Fibre Channel port.
std::filesystem::path transport_of(const std::filesystem::path& path);
bool is_iscsi(const std::filesystem::path& path);
// Whether its connection to the array stands.
bool is_up(const std::filesystem::path& path);
// The folder of a path's SCSI host or NVMe controller. Software iSCSI has a host for each session.
std::filesystem::path adapter_of(const std::filesystem::path& path);
// How many requests one of those takes at once.
size_t limit_of(const std::filesystem::path& adapter);

// How a device's paths stood at one moment.
//
// When a path breaks, dm-multipath and NVMe send its writes again without waiting for the array to
// drop the first copies. Such a write succeeds, but has not ended: its first copy may still land,
// on top of a newer write. Linux does not say which writes it resent, so we look before and after.
class PathStates {
 public:
  struct State {
    std::filesystem::path lun;  // Its multipath device, or else itself.
    bool up = false;
    bool accessible = true;  // An NVMe array can take a LUN offline on a connection that stands.
    // An NVMe array gives a new connection the old one's number only once it has ended the old one.
    std::string controller;
    std::string port;  // This host's end of an iSCSI connection, which differs for each.
    // Any other path that breaks stays down for this long.
    std::chrono::seconds shortest_outage{2};
    std::string errors = "0x0";  // SCSI's count of failed commands, multipathd's checks included.
    uint64_t writes = 0;         // Those that have come back, failed or not.
    bool counts_writes = true;
  };

  explicit PathStates(const std::filesystem::path& device);

  const std::map<std::filesystem::path, State>& all() const { return states_; }
  bool empty() const { return states_.empty(); }

  // Whether a path may have given up on a write between `before` and these states.
  bool lost_a_write_since(const PathStates& before) const;

 private:
  static State state_of(const std::filesystem::path& path);
  static bool lost_a_write(const State& before, const State& after);

  std::map<std::filesystem::path, State> states_;
};

// Makes each NVMe controller of the device try to reconnect every 2 s, where the default of 10 s
// would turn a short cut into a reset. It gives up no sooner than before. This needs root.
void hasten_reconnects(const std::filesystem::path& device);

}  // namespace tenure
