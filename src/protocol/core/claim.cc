#include "protocol/core/claim.h"

#include "protocol/io/roll_call.h"

namespace tenure {
namespace {

// Lamport's splitter, run on each disk. Of those who find the door open, only the last to have
// written its nonce can read it back, and whoever writes a nonce after that finds the door closed.
class Claim {
 public:
  Claim(Disks& disks, Roster& roster, const Recovery& recovery, HostId id, Stamp nonce, Time armed)
      : disks_(disks),
        roster_(roster),
        recovery_(recovery),
        scheduler_(disks.scheduler()),
        id_(id),
        armed_(armed),
        half_closed_(roster.newest_epoch(id) >= nonce.epoch),
        door_{nonce.epoch, 0},
        nonce_(nonce) {}

  Task<bool> run() {
    const Time began = scheduler_.now();
    tasks_.spawn(contend());
    co_await progress_.until(
        [this] { return won() || !disks_.is_majority(~lost_ & disks_.all()); });
    // A door that is closed on every disk stays closed when one disk is lost.
    const Time now = scheduler_.now();
    co_await progress_.until([this] { return (disks_.answering() & ~won_ & ~lost_).none(); },
                             now + (now - began) + 10ms);
    // A win on a disk that then forgot must not combine with a later win on another.
    co_return won() && co_await RollCall(disks_, won_, sessions_).hear_majority(kNever);
  }

 private:
  bool won() const { return disks_.is_majority(won_); }

  Task<> contend() {
    // An ID's epochs use its two doors by turns, so a very late write of this claimant's could
    // reopen the door of a later epoch. But it is armed, and now sees that no later epoch has
    // begun. So it is reset before this door is used again: see Joiner::have_claimants_ended.
    //
    // A disk that forgets after this look may have reopened a door, so only these sessions count.
    for (size_t place = 0; place < disks_.size(); ++place)
      sessions_[place] = disks_[place].session();
    const Epoch tolerated = half_closed_ ? door_.epoch : door_.epoch - 1;
    // The look may have waited for a disk to be trusted blind, and then proves nothing yet.
    const bool known = co_await look_at_doors(tolerated) && recovery_.has_leave_to_claim();
    if (!known || roster_.newest_epoch(id_) > tolerated) {
      scheduler_.reached("claim: the door was closed");
      lost_ = disks_.all();
      progress_.notify();
      co_return;
    }
    roster_.vacate(id_);
    for (size_t place = 0; place < disks_.size(); ++place) tasks_.spawn(contend_on(place));
  }

  // Returns whether the roster now has every door that is closed on a majority. A claimant writes
  // its nonce first, so that shows how far one bad door can have got.
  Task<bool> look_at_doors(Epoch tolerated) {
    const Range doors = disks_.layout().doors(id_);
    const ReadOptions options(From::kWhole, Lane::kUrgent);
    if ((co_await roster_.read(doors, options)).proves(doors)) co_return true;
    const SectorNo nonce = disks_.layout().nonce(id_);
    const Reading reading = co_await roster_.read(Ranges(Range{nonce}).add(doors), options);
    const DiskSet excused = reading.intact(nonce) & ~reading.at_least(nonce, {tolerated + 1, 0}) &
                            (reading.intact(doors.first) | reading.intact(doors.first + 1));
    co_return reading.proves(doors.first, excused) && reading.proves(doors.first + 1, excused);
  }

  Task<> contend_on(size_t place) {
    const auto is_drained = [&] { return roster_.vacated(id_).test(place); };
    // A disk whose check is only a little behind may yet be needed.
    co_await disks_.changed().until([&] { return is_drained() || !disks_.taking_writes()[place]; });
    // A write that stuck in a silent disk would keep a claimant that lost from disarming.
    co_await disks_.changed().until([&] {
      const Link& link = disks_[place];
      return !is_drained() || link.session() == 0 || link.label_read() >= armed_;
    });
    const bool drained = is_drained() && disks_[place].session() == sessions_[place];
    // Nobody may win a half-closed epoch. Closing it everywhere lets it be retired.
    if (drained && half_closed_) {
      scheduler_.reached("claim: closed a half-closed door");
      co_await close_door(disks_[place]);
    }
    const bool won = drained && !half_closed_ && co_await split(place);
    (won && disks_[place].admitted() ? won_ : lost_).set(place);

    progress_.notify();
  }

  Task<bool> split(size_t place) {
    Link& link = disks_[place];
    const SectorNo nonce = disks_.layout().nonce(id_);
    const uint64_t session = link.session();
    const Extent own = ExtentBuilder(disks_.cluster().id, nonce).begin_sector(nonce_).finish();
    if (!co_await write(link, own)) co_return false;
    const Doors doors = co_await read_doors(place);
    if (doors == Doors::kClosed || link.session() != session) co_return false;
    if (!co_await close_door(link) || doors != Doors::kOpen) co_return false;
    co_return co_await read(link, nonce) == nonce_&& link.session() == session;
  }

  // A doubtful disk is lost, but its door is closed all the same, which mends it for later claims.
  enum class Doors : uint8_t { kOpen, kDoubtful, kClosed };

  // After a restore, the other door can show a later epoch than this host knows of.
  Task<Doors> read_doors(size_t place) {
    Link& link = disks_[place];
    const Range doors = disks_.layout().doors(id_);
    const SectorNo own = disks_.layout().door(id_, door_.epoch);
    Range range = doors;
    Buffer data = co_await link.read(range, Lane::kUrgent);
    if (!data) data = co_await link.read(range = {own}, Lane::kUrgent);
    std::optional<SectorView> newest;
    Doors found = data ? Doors::kOpen : Doors::kDoubtful;
    for (SectorNo door = range.first; data && door < range.end(); ++door) {
      const SectorView sector = sector_at(*data, door - range.first);
      if (!is_intact(sector, disks_.cluster().id, door)) {
        if (door == own) found = Doors::kDoubtful;
      } else if (stamp_of(sector).epoch >= door_.epoch) {
        co_return Doors::kClosed;
      } else if (!newest || stamp_of(sector) > stamp_of(*newest)) {
        newest = sector;
      }
    }
    // A blind claimant may have come since the look at the doors.
    if (newest) roster_.blind_doors().note(id_, place, *newest);
    co_return roster_.blind_doors().drained(id_)[place] ? found : Doors::kDoubtful;
  }

  Task<bool> close_door(Link& link) {
    ExtentBuilder door(disks_.cluster().id, disks_.layout().door(id_, door_.epoch));
    const bool blind = disks_.blind_since() != kLongAgo;
    door.begin_sector(door_).put<uint32_t>(
        blind ? Incarnation::draw(nonce_.epoch, nonce_.version, true).salt : 0);
    encode_step(step_, door);
    return write(link, door.finish());
  }

  // Tries twice. A claimant that loses while a write is stuck on another disk cannot disarm, and is
  // reset, so one error should not cost it this disk. But the first try must have ended: if it
  // landed after a rival's nonce, each of the two could read its own back, and both would win.
  Task<bool> write(Link& link, Extent extent) {
    const uint64_t session = link.session();
    const SectorNo sector = extent.first;
    const std::vector extents{std::move(extent)};
    if (co_await link.write(extents, Lane::kUrgent)) co_return true;
    const auto is_over = [&] { return link.session() != session || link.has_ended({sector}); };
    co_await disks_.changed().until(is_over, armed_ + disks_.claim_span().expiry / 4);
    if (link.session() != session) co_return false;
    scheduler_.reached("claim: sent a write again");
    co_return co_await link.write(extents, Lane::kUrgent);
  }

  Task<std::optional<Stamp>> read(Link& link, SectorNo sector) {
    const Buffer data = co_await link.read({sector}, Lane::kUrgent);
    if (!data || !is_intact(sector_at(*data, 0), disks_.cluster().id, sector))
      co_return std::nullopt;
    co_return stamp_of(sector_at(*data, 0));
  }

  Disks& disks_;
  Roster& roster_;
  const Recovery& recovery_;
  Scheduler& scheduler_;
  const HostId id_;
  const Time armed_;
  const bool half_closed_;  // A failed claim has closed this door on some disk.
  const Stamp door_;
  const Stamp nonce_;
  const Step step_ = disks_.step();
  DiskSet won_;
  DiskSet lost_;
  RollCall::Sessions sessions_{};
  Signal progress_{scheduler_};
  Tasks tasks_;
};

}  // namespace

Task<bool> claim(Disks& disks, Roster& roster, const Recovery& recovery, HostId id, Stamp nonce,
                 Time armed) {
  Claim claim(disks, roster, recovery, id, nonce, armed);
  co_return co_await claim.run();
}

}  // namespace tenure
