#include "protocol/io/standing.h"

namespace tenure {

Standing::State Standing::state() const {
  if (reached_ == State::kAway) return reached_;
  if (!in_doubt()) return withheld_ ? State::kUnverified : reached_;
  return stale_ ? State::kStale : State::kUnshared;
}

void Standing::start_again(bool usable) {
  ++era_;
  reached_ = usable ? State::kUnverified : State::kAway;
  if (scheduler_.defends("vouching-ends-with-the-connection")) voucher_ = Voucher::kNone;
  changed_.notify();
}

void Standing::climb(State next) {
  const State least = next == State::kTrusted ? State::kUnverified : State::kTrusted;
  if (!scheduler_.check(reached_ >= least, "a disk is connected, then trusted, then cached"))
    return;
  reached_ = std::max(reached_, next);
  changed_.notify();
}

void Standing::pass_audit(bool fully) {
  blind_since_ = fully ? kLongAgo : scheduler_.now();
  climb(State::kTrusted);
}

void Standing::vouch(bool fully) {
  if (audited()) voucher_ = std::max(voucher_, fully ? Voucher::kFull : Voucher::kBlind);
}

void Standing::take_voucher(bool fully) {
  ++vouchers_taken_;
  pass_audit(fully);
  if (scheduler_.defends("voucher-is-passed-on")) vouch(fully);
}

void Standing::vouch_for_cache(CacheVoucher voucher) {
  laggards_ = std::max(laggards_, voucher.laggards);
  climb(voucher.word == Voucher::kFull ? State::kCached : State::kCachedBlind);
}

void Standing::doubt_the_cache() {
  ++era_;
  reached_ = std::min(reached_, State::kTrusted);
}

CacheVoucher Standing::cache_voucher() const {
  if (state() < State::kCachedBlind) return {};
  return {state() == State::kCached ? Voucher::kFull : Voucher::kBlind, laggards_};
}

// As after a voucher, answers from before the wait may lack what has been written again since.
void Standing::withhold_trust(bool withheld) {
  if (std::exchange(withheld_, withheld) && !withheld) ++vouchers_taken_;
  changed_.notify();
}

// What was posted while it caught up has yet to be read.
void Standing::set_stale(bool stale) {
  if (std::exchange(stale_, stale) != stale) start_again(reached_ != State::kAway);
}

void Standing::set_unshared_with(std::string peer) {
  split_.peer = std::move(peer);
  if (!unshared()) split_ = {};
  changed_.notify();
}

void Standing::note(bool Split::* finding) {
  split_.*finding = unshared();
  changed_.notify();
}

}  // namespace tenure
