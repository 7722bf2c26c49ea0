#include "rival/acceptor.h"

#include <algorithm>

namespace tenure::rival {
namespace {

using Kind = Vote::Kind;

// Passes in flight. Fewer on a busy disk, where they would mostly collide with other hosts'.
constexpr size_t kWindow = 32;
constexpr size_t kBusyWindow = 2;
constexpr Duration kBusyDelay = 3ms;
static_assert(kWindow <= Flags::kMost);

}  // namespace

bool Acceptor::has_room() const {
  return busy_.size() - parked_ < (voter_.link().delay() < kBusyDelay ? kWindow : kBusyWindow);
}

Task<Vote> Acceptor::vote(const Proposal& proposal) {
  const Layout& layout = voter_.disks.layout();
  const BucketNo bucket = bucket_of(layout, proposal.lease);
  co_await room_.until([&] { return !proposal.wanted || (has_room() && !busy_.contains(bucket)); });
  if (!proposal.wanted) co_return {};
  busy_.insert(bucket);
  const Token token{voter_.member.id(), voter_.member.epoch(), ++serial_};
  Vote vote = co_await pass_through({bucket, sectors_of(layout, bucket), token}, proposal);
  refused_last_ = vote.kind == Kind::kTaken;
  flags_.lower(bucket);
  busy_.erase(bucket);
  room_.notify();
  co_return vote;
}

Task<Vote> Acceptor::pass_through(Pass pass, const Proposal& proposal) {
  // A write of X pushes whoever is at the door onto the slow path, so look first if it may be
  // futile.
  if (proposal.retry || refused_last_) {
    const Vote hint = weigh_from_outside(pass, co_await read(pass), proposal);
    if (hint.kind != Kind::kYes) co_return hint;
  }
  const uint64_t flag = flags_.raise(pass.bucket);
  if (!co_await write(pass.sectors.first + Bucket::kX, {pass.token})) co_return {};
  co_await flags_.await_written(flag);
  const Bucket door = co_await read(pass);
  if (const Vote hint = weigh_from_outside(pass, door, proposal); hint.kind != Kind::kYes)
    co_return hint;
  const bool closed = co_await write(pass.sectors.first + Bucket::kY, {pass.token});
  std::optional<Bucket> inside = co_await read(pass);
  // Behind a dead host's Y there may be a live host, which only the flags can show.
  if (!closed || !door.open() || inside->x() != pass.token) {
    const Slot last = inside->slots[Bucket::kY];
    if (last.writer != pass.token && inside->open()) co_return {};
    if (last.writer != pass.token) co_return {Kind::kBlocked, last};
    inside = co_await enter_slowly(pass);
    if (!inside) co_return {};
  }
  co_return co_await decide(pass, *inside, proposal);
}

Task<std::optional<Bucket>> Acceptor::enter_slowly(const Pass& pass) {
  voter_.scheduler().reached("rival: the slow path");
  flags_.lower(pass.bucket);
  ++parked_;
  room_.notify();
  co_await flags_.await_others(pass.bucket);
  --parked_;
  Bucket bucket = co_await read(pass);
  if (bucket.y() != pass.token || bucket.open()) co_return std::nullopt;
  // A torn read can show our Y beside a slot that a later host has written over our exit.
  if ((co_await read(pass)).y() != pass.token) co_return std::nullopt;
  co_return bucket;
}

// The critical section.
Task<Vote> Acceptor::decide(const Pass& pass, const Bucket& bucket, const Proposal& proposal) {
  const SectorNo exit = pass.sectors.first + Bucket::kExit;
  Vote vote = weigh(pass, bucket, proposal);
  vote.must_free = vote.kind == Kind::kYes;
  bool left =
      vote.must_free ? co_await write(vote.sector, vote.slot) : co_await write(exit, {pass.token});
  if (!left) vote.kind = Kind::kFailed;
  while (!left && co_await enter_slowly(pass)) left = co_await write(exit, {pass.token});
  co_return vote;
}

Vote Acceptor::weigh(const Pass& pass, const Bucket& bucket, const Proposal& proposal) const {
  Roster& roster = voter_.roster;
  Vote vote{Kind::kFull, {pass.token, true, proposal.generation, proposal.lease}};
  Generation floor = 0;
  for (uint32_t i = Bucket::kSectors - 1; i > Bucket::kExit; --i) {
    const Slot& slot = bucket.slots[i];
    const bool dead = slot.taken && roster.retired(slot.writer.id, slot.writer.epoch);
    floor = std::max(floor, slot.generation);
    if (slot.taken && slot.lease == proposal.lease) {
      if (!dead) return {Kind::kTaken, slot, pass.sectors.first + i};
      vote.dead.push_back(slot.writer);
    }
    // A dead host's entry carries the duty to drain, until every disk has.
    if (slot.taken && !(dead && roster.drained(slot.writer.id) == voter_.disks.all())) continue;
    if (freeing_.contains(pass.sectors.first + i)) continue;
    vote.kind = Kind::kYes;
    vote.sector = pass.sectors.first + i;
  }
  if (proposal.generation > floor) return vote;
  roster.clock().observe(floor, voter_.scheduler().now());
  return {Kind::kLow};
}

Vote Acceptor::weigh_from_outside(const Pass& pass, const Bucket& bucket,
                                  const Proposal& proposal) const {
  Vote vote = weigh(pass, bucket, proposal);
  if (vote.kind != Kind::kYes || bucket.open() || voter_.gone(bucket.y())) return vote;
  return {Kind::kBlocked, bucket.slots[Bucket::kY]};
}

// A write that may have landed may have freed the slot for another host, so it is read first.
Task<> Acceptor::free(Vote vote) {
  const auto mark = freeing_.insert(vote.sector);
  vote.slot.taken = false;
  for (bool sure = vote.kind == Kind::kYes;; sure = false) {
    if (!sure) {
      const Slot found = co_await read_slot(vote.sector);
      if (!found.taken || found.writer != vote.slot.writer) break;
    }
    if (co_await write(vote.sector, vote.slot)) break;
  }
  freeing_.erase(mark);
}

Task<Slot> Acceptor::read_slot(SectorNo sector) const {
  for (;;) {
    const Buffer data = co_await voter_.read({sector});
    if (auto slot = decode_slot(voter_.disks.cluster(), sector, sector_at(*data, 0)))
      co_return *slot;
    co_await voter_.scheduler().sleep(1s);
  }
}

// A bucket with a bad sector never votes on this disk.
Task<Bucket> Acceptor::read(const Pass& pass) const {
  const Buffer data = co_await voter_.read(pass.sectors);
  Bucket bucket;
  for (uint32_t i = 0; i < Bucket::kSectors; ++i) {
    auto slot = decode_slot(voter_.disks.cluster(), pass.sectors.first + i, sector_at(*data, i));
    if (!slot) co_await voter_.scheduler().sleep_until(kNever);
    bucket.slots[i] = std::move(slot).value_or(Slot{});
  }
  co_return bucket;
}

Task<bool> Acceptor::write(SectorNo sector, const Slot& slot) const {
  return voter_.write(encode_slot(voter_.disks.cluster(), sector, slot));
}

}  // namespace tenure::rival
