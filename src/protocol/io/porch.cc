// The porch is a row of rounds. Each has a nonce and a door, as in the claim of a host ID, which
// at most one run gets past. That run writes the round's claim, and is in if the nonce is still its
// own. Any other run writes the nonce and then reads the claim. So either it sees the claim, or
// nobody will ever be in by this round, and it may try the next.

#include "protocol/io/porch.h"

namespace tenure {
namespace {

// There is no cluster yet, so the checksums have this in its place.
constexpr ClusterId kNoCluster = 1;
enum : SectorNo { kNonce, kDoor, kClaim, kSectorsPerRound };
// Time for the run that got past the door to finish, before a loser spoils its round.
constexpr Duration kLongestBackOff = 200ms;

}  // namespace

bool Porch::is_trace(SectorView sector, SectorNo address) {
  return Layout::kPorch.contains(address) && is_intact(sector, kNoCluster, address);
}

Extent Porch::trace(SectorNo address, uint64_t run) {
  return ExtentBuilder(kNoCluster, address).begin_sector({0, run}).finish();
}

Task<Result<>> Porch::enter() {
  for (SectorNo first = kSpareSector + 1; first + kSectorsPerRound <= Layout::kPorch.end();
       first += kSectorsPerRound) {
    const Result<Outcome> outcome = co_await try_round(first);
    if (!outcome) co_return tl::make_unexpected(outcome.error());
    if (*outcome == Outcome::kIn) co_return {};
    if (*outcome == Outcome::kTaken) break;
    scheduler_.reached("format: a round let nobody in");
  }
  co_return disk_.fault("{}", kBeingFormatted);
}

Task<Result<>> Porch::withdraw() {
  if (!claim_) co_return {};
  co_return co_await disk_.write(trace(*std::exchange(claim_, {}), 0));
}

Task<Result<Porch::Outcome>> Porch::try_round(SectorNo first) {
  const Result<bool> passed = co_await pass_splitter(first);
  if (!passed) co_return tl::make_unexpected(passed.error());
  if (!*passed) {
    co_await scheduler_.sleep(scheduler_.random_up_to(kLongestBackOff));
    const Result<uint64_t> claim = co_await write_then_read(first + kNonce, first + kClaim);
    co_return claim.map([](uint64_t run) { return run != 0 ? Outcome::kTaken : Outcome::kEmpty; });
  }
  claim_ = first + kClaim;
  const Result<uint64_t> nonce = co_await write_then_read(first + kClaim, first + kNonce);
  if (!nonce) co_return tl::make_unexpected(nonce.error());
  if (*nonce == run_) co_return Outcome::kIn;
  co_return (co_await withdraw()).map([] { return Outcome::kEmpty; });
}

Task<Result<bool>> Porch::pass_splitter(SectorNo first) {
  const Result<uint64_t> door = co_await write_then_read(first + kNonce, first + kDoor);
  if (!door || *door != 0) co_return door.map([](uint64_t) { return false; });
  const Result<uint64_t> nonce = co_await write_then_read(first + kDoor, first + kNonce);
  co_return nonce.map([this](uint64_t run) { return run == run_; });
}

Task<Result<uint64_t>> Porch::write_then_read(SectorNo written, SectorNo address) {
  if (const Result<> done = co_await disk_.write(trace(written, run_)); !done)
    co_return tl::make_unexpected(done.error());
  const Result<Buffer> data = co_await disk_.read({address});
  if (!data) co_return tl::make_unexpected(data.error());
  const SectorView sector = sector_at(**data, 0);
  if (!is_blank(sector) && !is_trace(sector, address)) co_return disk_.fault("holds other data");
  co_return stamp_of(sector).version;
}

}  // namespace tenure
