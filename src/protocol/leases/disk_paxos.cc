// Textbook Disk Paxos, with one area for each lease and one instance for each generation.
//
// A name hashes to an area. The first value chosen there binds the area to that name for good, and
// other names go on to their next choice of area.

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "protocol/layout/block.h"
#include "protocol/leases/ballots.h"

namespace tenure {
namespace {

using Kind = Ballots::Outcome::Kind;

constexpr uint32_t kMostProbes = 64;
constexpr size_t kMostAttemptsAtOnce = 4;
constexpr Duration kLongestBackOff = 10s;

// One read of an area, reduced to its newest generation.
struct Tally {
  Block own;
  Generation generation = 0;
  uint64_t promised = 0;
  Block best;          // The decided block, or else the one accepted in the highest ballot.
  bool rival = false;  // Another host has an open ballot.
  bool released = false;
  std::optional<LeaseKey> bound_to;
};

class DiskPaxos final : public Ballots {
 public:
  DiskPaxos(Disks& disks, Roster& roster, Vigil& vigil, Membership& member)
      : disks_(disks), roster_(roster), vigil_(vigil), member_(member) {}

  Task<Outcome> attempt(const std::string& lease, DiskSet image_disks) override {
    const LeaseKey key = LeaseKey::of(lease);
    Search& search = searches_[key];
    const Turn turn(*this);
    co_await turn.wait();
    while (search.probe < kMostProbes) {
      const uint32_t index = area_of(key, search.probe);
      co_await freed_.until([&] { return !busy_areas_.contains(index); });
      const Occupy occupy(*this, index);
      const Time began = scheduler_.now();
      const Tally tally = co_await read_area(index);
      if (tally.bound_to && tally.bound_to != key) {
        search = {.probe = search.probe + 1};
        continue;
      }
      const std::optional<Outcome> outcome =
          co_await advance(index, key, tally, image_disks, search);
      search.took = scheduler_.now() - began;
      if (outcome) co_return *outcome;
    }
    co_return Outcome{Kind::kFull};
  }

  Task<> back_off(const std::string& lease, const Outcome& outcome) override {
    const LeaseKey key = LeaseKey::of(lease);
    Search& search = searches_[key];
    if (outcome.kind == Kind::kUndrained) {
      co_await vigil_.await_drain(outcome.holder.id, outcome.undrained, kNever);
    } else if (outcome.kind == Kind::kHeld) {
      search.collisions = 0;
      co_await await_release(area_of(key, search.probe), outcome.holder);
    } else {
      const Duration most = (search.took + 2ms) * (1 << std::min(search.collisions++, 10));
      co_await scheduler_.sleep(search.took +
                                scheduler_.random_up_to(std::min(most, kLongestBackOff)));
    }
  }

  Task<> close(const std::string& lease) override {
    const auto search = searches_.extract(LeaseKey::of(lease));
    if (!search) co_return;
    for (uint32_t probe = 0; probe <= search.mapped().probe; ++probe) {
      const auto own = own_.find(area_of(search.key(), probe));
      if (own == own_.end() || own->second.block.closed) continue;
      if (own->second.won.value_or(search.key()) != search.key()) continue;
      own->second.won.reset();
      own->second.block.closed = true;
      co_await save(own->second);
      member_.announce();
    }
  }

  Task<LeaseStatus> look_up(const std::string& lease) override {
    const LeaseKey key = LeaseKey::of(lease);
    for (uint32_t probe = 0; probe < kMostProbes; ++probe) {
      const Tally tally = co_await read_area(area_of(key, probe));
      if (tally.bound_to && tally.bound_to != key) continue;
      if (!tally.best.decided || tally.released || !co_await is_live(tally.best.value)) break;
      co_return LeaseStatus{lease, holder_of(tally)};
    }
    co_return LeaseStatus{lease};
  }

 private:
  struct Search {
    uint32_t probe = 0;
    int collisions = 0;  // With rivals for this area's current generation.
    Duration took{};     // The last step in this area.
  };

  struct OwnBlock {
    Block block;
    std::optional<LeaseKey> won;  // Other leases that tried this area must leave it open.
    std::optional<Mirror> mirror;
  };

  // Limits the attempts under way, each of which reads whole areas.
  class Turn {
   public:
    explicit Turn(DiskPaxos& paxos)
        : paxos_(paxos), ticket_(paxos.turns_.insert(paxos.turns_.end(), &up_)) {}
    Turn(const Turn&) = delete;
    ~Turn() {
      paxos_.turns_.erase(ticket_);
      std::for_each(paxos_.turns_.begin(), waiting(), [](Signal* next) { next->notify(); });
    }
    Task<bool> wait() const {
      return up_.until([this] { return std::count(paxos_.turns_.begin(), waiting(), &up_) > 0; });
    }

   private:
    std::list<Signal*>::iterator waiting() const {
      return std::next(paxos_.turns_.begin(), std::min(paxos_.turns_.size(), kMostAttemptsAtOnce));
    }

    DiskPaxos& paxos_;
    mutable Signal up_{paxos_.scheduler_};
    std::list<Signal*>::iterator ticket_;
  };

  // Two of this host's leases may try the same area, where the host has only one block.
  class Occupy {
   public:
    Occupy(DiskPaxos& paxos, uint32_t index) : paxos_(paxos), index_(index) {
      paxos.busy_areas_.insert(index);
    }
    Occupy(const Occupy&) = delete;
    ~Occupy() {
      paxos_.busy_areas_.erase(index_);
      paxos_.freed_.notify();
    }

   private:
    DiskPaxos& paxos_;
    uint32_t index_;
  };

  uint32_t area_of(const LeaseKey& key, uint32_t probe) const {
    const uint64_t areas = disks_.layout().areas;
    uint64_t stride = key.high % 1021 + 1;
    while (std::gcd(stride, areas) != 1) ++stride;
    return (key.low % areas + probe * stride) % areas;
  }

  Holder holder_of(const Tally& tally) const {
    const Value& value = tally.best.value;
    const Record& record = roster_.record(value.id);
    return {value.id, value.epoch, record.stamp.epoch == value.epoch ? record.host_name : "",
            tally.generation};
  }

  // Takes one step for the lease. Nothing means: read the area again.
  Task<std::optional<Outcome>> advance(uint32_t index, LeaseKey key, const Tally& tally,
                                       DiskSet image_disks, const Search& search) {
    const Value& owner = tally.best.value;
    Generation generation = tally.generation + 1;
    if (tally.generation > 0 && !tally.best.decided) {
      // An open ballot is left alone for a while, in case its host is only slow.
      if (tally.rival && search.collisions < 3) co_return Outcome{Kind::kContended};
      generation = tally.generation;
    } else if (tally.generation > 0 && !tally.released) {
      if (owner == Value{key, member_.id(), member_.epoch()})
        co_return co_await take_up(index, tally);
      if (co_await is_live(owner)) co_return Outcome{Kind::kHeld, 0, holder_of(tally)};
      const DiskSet undrained = image_disks & ~roster_.drained(owner.id);
      if (undrained.any()) co_return Outcome{Kind::kUndrained, 0, holder_of(tally), undrained};
    }
    co_return co_await ballot(index, key, generation, tally);
  }

  Task<std::optional<Outcome>> ballot(uint32_t index, LeaseKey key, Generation generation,
                                      const Tally& before) {
    OwnBlock& own = own_block(index, before);
    Block& block = own.block;
    if (block.generation > generation) co_return std::nullopt;
    if (block.generation < generation)
      block = {.generation = generation, .value = {before.bound_to.value_or(key)}};
    // A value of ours that was closed may yet be chosen, so the block stays closed.
    if (block.accepted == 0) block.closed = false;

    const uint64_t highest =
        std::max(block.promised, before.generation == generation ? before.promised : 0);
    const uint64_t number = (highest / (kMaxHostIds + 1) + 1) * (kMaxHostIds + 1) + member_.id();
    const auto beaten = [&](const Tally& tally) {
      return tally.generation != generation || tally.promised > number;
    };

    block.promised = number;
    co_await save(own);
    const Tally first = co_await read_area(index);
    if (beaten(first)) co_return Outcome{Kind::kContended};

    block.accepted = number;
    block.value =
        first.best.accepted > 0 ? first.best.value : Value{key, member_.id(), member_.epoch()};
    co_await save(own);
    if (beaten(co_await read_area(index))) co_return Outcome{Kind::kContended};

    block.decided = true;
    if (block.value == Value{key, member_.id(), member_.epoch()} && !block.closed) {
      own.won = key;
      own.mirror->touch();
      co_return Outcome{Kind::kWon, generation};
    }
    scheduler_.reached("paxos: chose another value");
    co_await save(own);
    co_return std::nullopt;
  }

  // A rival's ballot chose our value.
  Task<std::optional<Outcome>> take_up(uint32_t index, const Tally& tally) {
    OwnBlock& own = own_block(index, tally);
    if (!own.block.closed) {
      own.won = tally.best.value.lease;
      co_return Outcome{Kind::kWon, tally.generation};
    }
    co_await save(own);
    co_return std::nullopt;
  }

  Task<bool> is_live(const Value& owner) {
    const Layout& layout = disks_.layout();
    const Time now = scheduler_.now();
    Time& asked = asked_about_.try_emplace(owner.id, kLongAgo).first->second;
    if (!roster_.retired(owner.id, owner.epoch) && asked < now - 100ms) {
      co_await roster_.read({layout.record(owner.id)}, From::kMajority);
      co_await roster_.read({layout.notice_page(owner.id)}, From::kMajority);
      asked = now;
    }
    co_return !roster_.retired(owner.id, owner.epoch);
  }

  // The holder rewrites its record after each release, and only then is its block worth a look.
  Task<> await_release(uint32_t index, const Holder& holder) {
    const Range sector{disks_.layout().area(index).first + holder.id - 1};
    while (!roster_.retired(holder.id, holder.epoch)) {
      const Stamp seen = std::max(roster_.record(holder.id).stamp, Stamp{holder.epoch, 0});
      const Block block =
          decode_block(*(co_await read_proved(disks_, sector)).newest(sector.first));
      if (block.generation > holder.generation || block.closed) break;
      co_await vigil_.await_news(holder.id, seen, kNever);
    }
    // Hosts that waited for the same holder should not all start on the same lease.
    co_await scheduler_.sleep(scheduler_.random_up_to(5ms));
  }

  Task<Tally> read_area(uint32_t index) {
    const Range area = disks_.layout().area(index);
    const Reading reading = co_await read_proved(disks_, area);
    Tally tally;
    for (HostId id = 1; id <= area.count; ++id) {
      const SectorView sector = *reading.newest(area.first + id - 1);
      if (stamp_of(sector).epoch != 0)
        count(tally, id, stamp_of(sector).epoch, decode_block(sector));
    }
    // Our own decision may not have reached the disks yet.
    if (const auto own = own_.find(index); own != own_.end() && own->second.won) {
      tally.bound_to = own->second.won;
    }
    if (tally.best.decided) {
      const SectorView sector = *reading.newest(area.first + tally.best.value.id - 1);
      const Block block = decode_block(sector);
      tally.released = block.generation == tally.generation && block.closed &&
                       stamp_of(sector).epoch == tally.best.value.epoch;
    }
    co_return tally;
  }

  void count(Tally& tally, HostId id, Epoch epoch, const Block& block) const {
    if (block.value.id > roster_.size() || (block.decided && block.value.id == 0)) return;
    if (id == member_.id()) tally.own = block;
    if (block.decided || block.generation > 1) tally.bound_to = block.value.lease;
    if (block.generation < tally.generation) return;
    if (block.generation > tally.generation) {
      tally = {.own = tally.own, .generation = block.generation, .bound_to = tally.bound_to};
    }
    tally.promised = std::max(tally.promised, block.promised);
    tally.rival |= id != member_.id() && !block.closed && !roster_.retired(id, epoch);
    if (std::tie(block.decided, block.accepted) > std::tie(tally.best.decided, tally.best.accepted))
      tally.best = block;
  }

  // The ID's block outlives its holders, so the first use takes it over from the disks.
  OwnBlock& own_block(uint32_t index, const Tally& tally) {
    OwnBlock& own = own_[index];
    if (own.mirror) return own;
    own.block = tally.own;
    own.block.closed = false;
    const auto compose = [this, index, &own](Mirror::Version version) {
      ExtentBuilder out(disks_.cluster().id, disks_.layout().area(index).first + member_.id() - 1);
      encode_block(own.block, {member_.epoch(), version}, out);
      return std::vector{out.finish()};
    };
    own.mirror.emplace(disks_,
                       Mirror::Source{compose, [this](size_t d) { return member_.may_write(d); }});
    return own;
  }

  static Task<bool> save(OwnBlock& own) { return own.mirror->await_majority(own.mirror->touch()); }

  Disks& disks_;
  Roster& roster_;
  Vigil& vigil_;
  Membership& member_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::map<LeaseKey, Search> searches_;
  std::map<uint32_t, OwnBlock> own_;
  std::map<HostId, Time> asked_about_;
  std::set<uint32_t> busy_areas_;
  std::list<Signal*> turns_;
  Signal freed_{scheduler_};
};

}  // namespace

std::unique_ptr<Ballots> make_ballots(Disks& disks, Roster& roster, Vigil& vigil,
                                      Membership& member) {
  return std::make_unique<DiskPaxos>(disks, roster, vigil, member);
}

}  // namespace tenure
