#include "protocol/admin/gone.h"

#include "protocol/trust/admission.h"
#include "protocol/trust/canvass.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 10s;

tl::unexpected<Setback> still_reached(size_t place, const std::string& host) {
  return setback(Setback::kRefused,
                 fmt::format("disk {} is not gone: {} still reaches it", place, host));
}

// A host that is silent may reach nothing else, and be writing to its images there, so it is waited
// for until its verdict.
Task<Chore<>> ask_every_host(Disks& disks, Roster& roster, size_t place, Canvass& canvass) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  const std::optional<std::string> host = co_await canvass.ask(roster.live_ids());
  if (host) co_return still_reached(place, *host);
  co_return {};
}

Task<Chore<>> check_unreached(Disks& disks, Roster& roster, size_t place) {
  if (disks.reached()[place]) co_return still_reached(place, "this host");
  Canvass canvass(disks, roster, [place](const Pulse& pulse) -> std::optional<bool> {
    return pulse.reach ? std::optional(pulse.reach->answering[place]) : std::nullopt;
  });
  const Duration patience = disks.timers().fence + 3 * disks.timers().refresh() + kPatience;
  const auto heard = co_await with_deadline(disks.scheduler(), disks.scheduler().now() + patience,
                                            ask_every_host(disks, roster, place, canvass));
  if (!heard) co_return setback(Setback::kUnavailable, "no word from " + canvass.awaited());
  co_return *heard;
}

}  // namespace

Task<Chore<>> declare_gone(Disks& disks, Roster& roster, size_t place, Wanted wanted) {
  const Chore<> unreached =
      co_await while_wanted(disks.scheduler(), wanted, check_unreached(disks, roster, place));
  if (!unreached) co_return unreached;
  Marks marks = roster.board().marks();
  marks.set_gone(place);
  roster.board().post(marks);
  if (!co_await await_mark(disks, roster, place, marks.copies[place]))
    co_return setback(Setback::kUnavailable, "the other disks did not take the news");
  disks.scheduler().log(LogLevel::kWarning, "disk {} is declared gone for good", place);
  co_return {};
}

}  // namespace tenure
