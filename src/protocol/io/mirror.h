#pragma once

#include <array>
#include <functional>
#include <vector>

#include "protocol/io/roll_call.h"
#include "protocol/layout/page.h"

namespace tenure {

// Keeps the sectors that only this host writes up to date on every disk.
//
// A disk is sent what has changed since the last version that it acknowledged, or everything if it
// may have lost some. It gets one version at a time, so no two writes to a sector that differ are
// ever in flight together.
// A disk that falls behind skips to the newest version, and delays no other.
class Mirror {
 public:
  using Version = uint64_t;

  struct Source {
    // Encodes the record, the pages and the area, in that order. Each extent is stamped with the
    // version in which it last changed.
    std::function<std::vector<Extent>(Version)> compose;
    // Whether these sectors are this host's to write, and earlier holders' writes have ended.
    std::function<bool(size_t place)> may_write;
    // Whether this host's own writes to them have ended.
    std::function<bool(size_t place)> has_ended;
    // The disk holds an older version than it acknowledged.
    std::function<void(size_t place)> on_loss;
    // progress() has changed. No write is sent between that and this.
    std::function<void()> on_progress = [] {};
    // The rows whose pages a flag has yet to follow.
    std::function<Rows()> unannounced = [] { return Rows(); };
  };

  // What a successor must know to carry on.
  struct Progress {
    Version composed = 0;
    std::array<Version, kMaxDisks> acknowledged{};
    std::array<uint32_t, kMaxDisks> acknowledged_by{};  // Each disk's Label::copy then.
    DiskSet unended;  // A write to these was not acknowledged, so it may still land.
  };

  Mirror(Disks& disks, Source source);

  const Progress& progress() const { return progress_; }
  // `first` gives the first extent of a version, of which only the address and the stamp matter.
  // The caller tells the links which writes may not have ended.
  void resume(const Progress& progress, const std::function<Extent(Version)>& first);

  // Versions go on from there. Call it before any is written.
  void start_after(Version version) { progress_.composed = composed_ = version; }

  // Notes that the sectors changed. Returns the version that will carry the change.
  Version touch();
  // The same for a change that nobody here waits for. It goes with the next, if that comes soon.
  void touch_later();
  // The newest version does not give way to a takeover.
  void push();
  // Others wait for it, so this host hurries until a majority has it, through any drain check.
  void hurry();
  Version newest() const { return wanted_; }
  // Reads the sectors from each disk, to mend bad ones and catch a loss that broke no connection.
  void read_back();
  // The same with every page, where that takes one by turns.
  void read_back_pages();
  // The same with the record alone.
  void read_back_record();
  // The first extent of the newest version that a majority has acknowledged.
  const Extent& saved() const { return saved_.extents.front(); }

  // The disks that have acknowledged the version, or a later one.
  DiskSet holders(Version version) const;
  // Those that have lacked a version for longer than a write takes, whatever the reason. A ballot
  // can go without a disk only if that lacks its claim, so the pulses name these: see Laggards.
  DiskSet behind() const;
  // Returns whether a majority acknowledged the version before the deadline.
  Task<bool> await_majority(Version version, Time deadline = kNever);
  // These return whether that disk has been sent the version, or has acknowledged it, in that
  // session. They give up once the disk cannot be written.
  Task<bool> await_sent(size_t place, uint64_t session, Version version);
  Task<bool> await_on(size_t place, uint64_t session, Version version);
  // Returns once each other disk that keeps up has it too, or has been behind for too long.
  Task<> await_the_rest(Version version);
  RollCall roll_call(Version version);
  // Returns once the version is durable: a majority has acknowledged it and then answered a roll
  // call.
  Task<> await_durable(Version version);

 private:
  struct Copy {
    Version version = 0;
    uint64_t session = 0;
    std::vector<Extent> extents{Extent()};
    Time newest_at = kLongAgo;  // No later version had been composed by then.
  };

  bool has(size_t place, Version version) const;
  void compose();
  bool can_deliver(size_t place, uint64_t session) const;
  Task<> write_what_is_owed();
  bool may_write(size_t place) const;
  Task<> keep_up(size_t place);
  std::vector<Extent> writes_for(size_t place, const Copy& copy) const;
  Task<bool> deliver(size_t place, Copy copy, Link::Contents contents);
  Lane lane(size_t place) const;
  void note_progress(size_t place);
  void note_saved();
  Task<> keep_checking(size_t place);
  std::vector<Extent> next_to_check(size_t place);
  Task<bool> check(size_t place, std::vector<Extent> acknowledged, Lane lane);

  Disks& disks_;
  Source source_;
  Version wanted_ = 0;
  Version composed_ = 0;
  Version owed_ = 0;
  Version pushed_ = 0;
  Signal pushes_{disks_.scheduler()};
  Version urgent_ = 0;
  std::optional<Disks::Hurry> hurry_;
  Signal owes_{disks_.scheduler()};
  std::vector<Extent> extents_;
  std::array<Copy, kMaxDisks> copies_;                          // As last acknowledged.
  std::array<std::pair<uint64_t, Version>, kMaxDisks> sent_{};  // With its session.
  Copy saved_;
  DiskSet unchecked_;
  DiskSet record_unchecked_;
  DiskSet pages_unchecked_;
  DiskSet damaged_;  // They may lack a sector that they acknowledged.
  std::array<size_t, kMaxDisks> checks_{};
  // When a ballot first waited for each disk, since it last acknowledged a version.
  std::array<std::optional<Time>, kMaxDisks> awaited_since_;
  // No version that a disk lacks was composed before this, unless its connection has broken.
  std::array<Time, kMaxDisks> current_until_;
  Progress progress_;
  Tasks tasks_;
};

}  // namespace tenure
