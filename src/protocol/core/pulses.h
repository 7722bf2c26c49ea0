#pragma once

#include <functional>

#include "protocol/io/disks.h"
#include "protocol/layout/pulse.h"

namespace tenure {

// Writes this host's renewals to its ring of slots on each disk.
//
// A write that failed may still land, so its sector can take no new contents until the disk has
// drained. But the same bytes can do no harm. So a pulse is resent to its slot until it is
// acknowledged, and the next goes to the first slot whose writes have all ended. A renewal thus
// waits for no drain check, and for no other request but briefly at the WriteGate.
class Pulses {
 public:
  using Slots = std::bitset<Layout::kPulseSlots>;

  struct Source {
    // Whether earlier writers of these sectors have drained from the disk.
    std::function<bool(size_t place)> may_write;
    std::function<Time()> expiry;
    // The disk holds an older pulse than it acknowledged.
    std::function<void(size_t place)> on_loss;
    // progress() has changed. No write is sent between that and this.
    std::function<void()> on_progress;
  };

  // What a successor must know to carry on, for each disk.
  struct Progress {
    struct Disk {
      Slots unended;
      uint64_t acknowledged = 0;  // The newest pulse's number.
      uint32_t slot = 0;          // Where that is.
      uint32_t copy = 0;          // The disk's Label::copy then.
    };
    std::array<Disk, kMaxDisks> disks{};
  };

  Pulses(Disks& disks, HostId id, Source source);

  const Progress& progress() const { return progress_; }
  void resume(const Progress& progress);

  // Makes it the newest pulse. A disk that is behind skips to it.
  void send(Pulse pulse);
  // Writes the newest pulse again with that word, which later ones repeat.
  void tell(Pulse::Word word);
  // The disks that have acknowledged the newest pulse, and whose writes count.
  DiskSet holders() const;
  // Returns whether a majority did so before the expiry.
  Task<bool> await_majority();

  // Checks that each disk still has its pulse, to catch a loss that broke no connection.
  void read_back();

 private:
  struct Copy {
    std::optional<uint64_t> number;
    uint64_t session = 0;
    bool unchecked = false;
    size_t checks = 0;
    Slots bad;
    Pulse::Word word;
    Time lost_a_slot = kLongAgo;
  };

  SectorNo sector(size_t slot) const { return disks_.layout().pulse(id_, slot); }
  bool has_newest(size_t place) const;
  bool is_saved() const;
  bool may_write(size_t place) const;
  std::optional<size_t> slot_to_write(size_t place) const;
  std::optional<Time> spares_last_slot_until(size_t place) const;
  Task<> await_a_slot(size_t place);
  Task<> keep_up(size_t place);
  Task<std::optional<uint64_t>> deliver(size_t place, Extent pulse);
  Time resend_at(size_t place) const;
  Task<> keep_checking(size_t place);
  Task<> check(size_t place);

  Disks& disks_;
  Scheduler& scheduler_;
  const HostId id_;
  Source source_;
  std::optional<Pulse> newest_;
  Pulse::Word word_;
  std::array<Copy, kMaxDisks> copies_;  // As last acknowledged.
  Progress progress_;
  Tasks tasks_;
};

}  // namespace tenure
