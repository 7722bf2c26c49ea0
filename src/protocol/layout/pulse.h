#pragma once

#include <optional>

#include "base/name_set.h"
#include "base/release.h"
#include "base/time.h"
#include "protocol/layout/sector.h"
#include "protocol/layout/step.h"
#include "protocol/layout/timer_setting.h"
#include "protocol/layout/voucher.h"

namespace tenure {

// One renewal of a host ID. Only the ID's holder writes it, in one of the slots of its ring.
struct Pulse {
  Stamp stamp;           // The incarnation, and the number of the renewal.
  Generation clock = 0;  // The generation clock at its date.
  Duration interval{};   // From the date of the pulse before to its own, by its host's clock.
  Duration age{};        // The same, from the date of its epoch's claim.
  // The `highest` of the newest record that a majority had acknowledged by then, or 0.
  Generation saved = 0;
  // For each disk that has lately acknowledged a pulse in the first slot, how many pulses back that
  // was. Otherwise 0.
  std::array<uint8_t, kMaxDisks> lags{};
  bool vouches = false;        // For the disk that it is on: see Vouching.
  bool vouches_fully = false;  // That word stems from a comparison of every disk.
  bool has_served = false;     // Its host is past its probation, even if it trusts no majority.
  bool has_settled = false;    // It has not broken every connection for a fence time.
  DiskSet disowned;  // Its host's disks in these places are not its peers': see Divergence.
  // Unset in a daemon's first pulse.
  struct Reach {
    DiskSet answering;  // Whatever is on them.
    DiskSet in_use;
  };
  std::optional<Reach> reach;
  // For blind joiners: see unread_disks.h.
  DiskSet heard;
  struct Comparison {
    DiskSet disks;         // What too few of them held is on the board of a majority.
    Generation began = 0;  // By the generation clock.
  } comparison;
  using Parts = std::bitset<64>;  // Of the IDs.
  // For each host that it has seen renew, how long that word holds: see witnesses.h.
  struct Hosts {
    std::array<uint8_t, 256> rests{};
    Parts parts;  // Where those hosts are, as IDs share the bytes.
  } sees;
  // Since its host heard of that Marks::summons, these disks have answered with a label that it
  // cannot use.
  struct Word {
    Generation summons = 0;
    DiskSet unusable;

    bool operator==(const Word&) const = default;
  } word;
  CacheVoucher cache;  // For the disk that it is on.
  // If `sees` repeats the word of earlier daemons, the disks that those used: see Testimony.
  DiskSet seen_on;
  // The IDs whose pulses it keeps reading, so that `sees` would name those that renew.
  Parts watches;
  // The disks that have answered it within a fence time, even if the connection has broken since.
  DiskSet lately_used;
  DiskSet lacks;               // The disks that do not take its host's writes.
  uint8_t level = 0;           // The kFeatureLevel of its daemon.
  uint32_t deepest_queue = 0;  // Its host's Disks::deepest_queue.
  DiskSet skips;               // The disks that its host's ballots may not wait for: see Laggards.
  DiskSet had_the_last;        // The disks that acknowledged the pulse before it, in any slot.
  Span span;                   // At least its own, and that of the pulse before: see OwnSpan.
  TimerSetting setting;
  // The longest fence time that its host may want under that, or 0 once it obeys a ResetOrder.
  Tenths needs{};
  bool has_its_span = false;  // Its host's span is just what it wants under that setting.
  bool votes = false;         // Its host is past its probation, and trusts a majority.
  DiskSet owes_drains;        // The disks that have yet to drain for that probation.
  HostId open_ids = 0;        // As far as its host knows. Each of its Parts is a 64th of them.
  // Only status and repairs use these three.
  ReleaseNumber release{};  // Of its daemon.
  uint16_t leases = 0;      // How many its host holds, claims or is giving up.
  DiskSet slow;             // The disks that take its host longer than its latency_limit.
  NameSet image_names;      // See NameAgreement.
  LoweredLimit limit;
  Step step;  // In force on its host.
  // A majority under that step has an earlier pulse, and its host's record, pages and area.
  bool acknowledges = false;
  bool has_a_stale_disk = false;  // It is among the `skips`.
  DiskSet renews_on;              // See RenewalLimit.
  // For each disk, how many seconds back its host can rule out a long rollback: see LossWatch.
  std::array<uint8_t, kMaxDisks> watched{};
  Generation boot = 0;  // HostStatus::boot. Release 0.5.0 leaves it 0.

  bool obeys_an_order() const { return span != Span() && needs == 0s; }
};

void encode_pulse(const Pulse& pulse, ExtentBuilder& out);
Pulse decode_pulse(SectorView sector);

}  // namespace tenure
