#pragma once

#include <fmt/core.h>

#include <iosfwd>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "judge/files/history.h"
#include "protocol/disk.h"
#include "sim/world/ledger.h"
#include "sim/world/random.h"
#include "sim/world/sessions.h"
#include "sim/world/timeline.h"
#include "sim/world/traps.h"

namespace tenure::sim {

class InstantRival;
class Storage;

struct Tracing {
  std::ostream* out = nullptr;  // Null for no trace.
  bool io = false;              // Add each disk request, and the nodes' debug logs.
};

// How the world uses the freedom that the assumptions leave it.
struct Hostility {
  // The chance that a write whose sender gave up on it lands at the last moment allowed.
  double lingering = 0;
  // Holders write on after the host's expiry, as if they could not be killed.
  bool stubborn_holders = false;
  // How long a holder waits for its writes before it aborts them and releases.
  Duration holder_patience = 5min;
  // How long a dead holder's session to an array that its host cannot reach outlives it. Unset: up
  // to a minute, as often as writes linger.
  std::optional<Duration> session_life;
  // Each connection and each abort costs a round trip, as over NBD.
  bool proves_connections = false;
  // An abort stops no write on a connection that stands, as on a block device or NFS.
  bool keeps_writes = false;
  // How long after such an abort the kernel gives the writes up by itself. Unset: never.
  std::optional<Duration> kernel_patience;
  // Arrays can give a LUN's number to another, so hosts look before they write.
  bool numbers_luns = false;
  // Each LUN has a WWID, and a snapshot another. Files and NBD exports have none.
  bool names_luns = false;
  // Wall clocks are off by anything up to centuries, and leap.
  bool wrong_wall_clocks = false;
  // What each sector takes of an array's bandwidth.
  size_t slot_bytes = kSectorBytes;
  // Disks may move to new addresses, which hosts follow: see luns.h.
  bool moves_disks = false;
};

// What every part of the world shares.
struct Context {
  Context(uint64_t seed, size_t hosts, Hostility hostility, Tracing tracing)
      : random(seed), traps(hosts), hostility(hostility), tracing(tracing) {}

  Instant now() const { return timeline.now(); }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (tracing.out != nullptr) print(fmt::format(format, std::forward<Args>(args)...));
  }
  // Fails the run, which stops after this step.
  template <typename... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    add_failure(fmt::format(format, std::forward<Args>(args)...));
  }
  DiskNumber image_disk(std::string_view lease) const;
  // Notes that a rare branch ran.
  void reach(std::string_view branch);

  Timeline timeline;
  Sessions sessions{timeline};
  Random random;
  Traps traps;
  const Hostility hostility;
  const Tracing tracing;
  judge::History history;
  Ledger ledger;
  InstantRival* rival = nullptr;
  std::map<HostNumber, Duration> wall_errors;  // How far ahead each host's wall clock is.
  DiskSet destroyed;                           // Arrays that will never write again.
  std::set<std::string> ordered_to_reset;      // By host name.
  std::map<uint64_t, Instant> head_starts;     // By cluster ID. The first host to ask gets one.
  // These three are for luns.h. At a wrong LUN's address a host finds that, or nothing if it is
  // null.
  std::array<std::vector<std::shared_ptr<Storage>>, kMaxDisks> retired_luns;
  std::map<std::pair<HostNumber, std::string>, std::shared_ptr<Storage>> wrong_luns;
  std::set<std::pair<HostNumber, uint64_t>> clusters_joined;
  std::vector<DiskNumber> image_arrays;
  // If the number of disks changes: those that were formatted, and each smaller set that may vote.
  std::vector<DiskSet> sides;
  std::set<std::string_view> defences_off;
  std::vector<std::string> failures;
  std::set<std::string, std::less<>> reached;

 private:
  void print(std::string_view line) const;
  void add_failure(std::string_view what);
};

}  // namespace tenure::sim
