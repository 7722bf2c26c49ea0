#include "rival/voter.h"

namespace tenure::rival {

Task<Buffer> Voter::read(Range range) const {
  for (;;) {
    co_await disks.changed().until([this] { return link().session() != 0; });
    if (Buffer data = co_await link().read(range)) co_return data;
    co_await scheduler().sleep(200ms);
  }
}

Task<bool> Voter::write(Extent extent) const {
  const auto ready = [this] {
    return link().writable() && member.live() && roster.drained(member.id())[place];
  };
  co_await disks.changed().until(ready);
  if (co_await link().write({std::move(extent)})) co_return true;
  co_await disks.changed().until(ready);
  co_return false;
}

bool Voter::gone(const Token& token) const {
  return roster.retired(token.id, token.epoch) && roster.drained(token.id)[place];
}

Task<> Voter::linger(Token token, Time began) const {
  const Vigil::Watch watch(vigil, token.id, true);
  if (roster.retired(token.id, token.epoch)) roster.drain_for(token.id, DiskSet().set(place));
  const Duration part = std::min<Duration>((scheduler().now() - began) / 4, 300ms);
  co_await scheduler().sleep(part + scheduler().random_up_to(part));
}

}  // namespace tenure::rival
