#include "protocol/core/announcer.h"

#include "protocol/core/calls.h"

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 500ms;
// An heir's pages drop the keys by which a grant would learn of its predecessor's lost leases. So
// the table's flag goes ahead by longer than a search lasts, and makes every host read the board.
constexpr Duration kHeirsLead = 2s;
constexpr Duration kTurnForEachId = 3ms;
// Each new note of the table costs every host's next ballot a second look, so many share one.
constexpr Duration kLeastLifeOfAList = 1s;

}  // namespace

Announcer::Announcer(Disks& disks, Mirror& mirror, Publisher& publisher, Cells& cells, HostId id)
    : disks_(disks), mirror_(mirror), publisher_(publisher), cells_(cells), id_(id) {
  if (!disks.cluster().layout.has_cache()) return;
  tasks_.spawn(keep_taking_up_pages());
  disks.for_each_link(tasks_, [this](size_t place) {
    tasks_.spawn(keep_hinting(place));
    tasks_.spawn(keep_catching_up(place));
  });
}

Task<std::optional<Announcer::Announced>> Announcer::announce(size_t place, Rows rows, Way way,
                                                              Mirror::Version claims) {
  const uint64_t session = disks_[place].session();
  // Only a version that has been composed shows whether the claims have pages.
  if (!co_await mirror_.await_sent(place, session, claims)) co_return std::nullopt;
  const Publisher::Spell spell = publisher_.spell();
  const Mirror::Version version = std::max(claims, spell.since);
  if (!spell.has_every_page) {
    if (!co_await announce_unpaged(place, session, version)) co_return std::nullopt;
    co_return Announced{session};
  }

  const bool pages_first =
      way == Way::kFlagsAfterPages || (way == Way::kCall && scheduler_.defends("call-after-pages"));
  if (pages_first && !co_await mirror_.await_on(place, session, version)) co_return std::nullopt;
  std::optional<Cells::Nonces> nonces(std::in_place);
  if (way == Way::kCall) {
    if (!co_await call_for_a_sweep(disks_, cells_, place, group_, rows)) co_return std::nullopt;
  } else if (scheduler_.defends("claim-raises-flag")) {
    nonces = co_await cells_.raise_flags(place, session, rows, group_);
  }
  if (!nonces || !co_await mirror_.await_on(place, session, version)) co_return std::nullopt;
  // The disk may have skipped to a later version, which lacks those pages.
  if (publisher_.spell() != spell) co_return std::nullopt;
  co_return Announced{session, *nonces};
}

// Once is enough, for as long as the spell and the session last.
Task<bool> Announcer::announce_unpaged(size_t place, uint64_t session, Mirror::Version version) {
  const std::pair flagged(session, publisher_.spell().since);
  if (scheduler_.defends("table-flag-after-record") &&
      !co_await mirror_.await_on(place, session, version))
    co_return false;
  if (table_flagged_[place] != flagged) {
    if (!co_await cells_.raise_table_flag(place, session)) co_return false;
    scheduler_.reached("announcer: raised the table's flag");
    table_flagged_[place] = flagged;
  }
  co_return co_await mirror_.await_on(place, session, version);
}

// As `announce`, but with the notes.
Task<bool> Announcer::refresh(size_t place, Rows rows, Mirror::Version version) {
  const Way way =
      rows.count() >= Publisher::kRowsOfALargeBatch ? Way::kCall : Way::kFlagsAfterPages;
  const std::optional<Announced> done = co_await announce(place, rows, way, version);
  for (size_t row = 0; done && row < Layout::kRows; ++row) {
    if (done->nonces[row] != 0)
      cells_.note_later({place, done->session, row, group_, done->nonces[row]});
  }
  co_return done.has_value();
}

void Announcer::hint(size_t row) {
  if (!disks_.cluster().layout.has_cache()) return;
  ++hints_;
  for (Hints& hints : hints_for_) hints.rows.set(row);
  hinted_.notify();
}

Task<> Announcer::await_hints() {
  const auto has_them = [this, hints = hints_](size_t d) { return hints_for_[d].given >= hints; };
  co_await hinted_.until([&] { return disks_.is_majority(disks_.where(has_them)); });
}

Task<> Announcer::keep_hinting(size_t place) {
  Hints& hints = hints_for_[place];
  for (;;) {
    co_await hinted_.until([&] { return hints.rows.any(); });
    const Hints taken{std::exchange(hints.rows, {}), hints_};
    if (co_await refresh(place, taken.rows, mirror_.newest())) {
      hints.given = taken.given;
      hinted_.notify();
    } else {
      hints.rows |= taken.rows;
      co_await scheduler_.sleep(kRetryAfter);
    }
  }
}

void Announcer::catch_up(DiskSet disks, Rows rows) {
  if (disks.none() || !scheduler_.defends("missed-disk-gets-its-flags")) return;
  for (const size_t place : places_in(disks)) hints_for_[place].missed |= rows;
  hinted_.notify();
}

// The whole fleet may owe flags to an array that has come back.
Task<> Announcer::keep_catching_up(size_t place) {
  Hints& hints = hints_for_[place];
  for (;;) {
    co_await hinted_.until([&] { return hints.missed.any(); });
    co_await scheduler_.sleep(kRetryAfter + until_the_groups_turn());
    if (!(disks_.cached() & disks_.taking_writes() & ~disks_.slow())[place]) continue;
    scheduler_.reached("announcer: caught a disk up");
    hints.rows |= std::exchange(hints.missed, {});
    hinted_.notify();
  }
}

// After a cold start the whole fleet has pages to take up. The groups go by turns, on the clock
// that all hosts roughly share, so that each needs only one sweep.
Duration Announcer::until_the_groups_turn() const {
  const Layout& layout = disks_.cluster().layout;
  const Duration period = kTurnForEachId * layout.open_ids();
  return period - (Duration(cells_.date()) + kTurnForEachId * layout.first_in(group_)) % period;
}

// New claims go by their rows' flags as soon as the host has every page. The record goes on saying
// `unpaged` until the older entries are announced in that way too.
Task<> Announcer::keep_taking_up_pages() {
  for (Tasks leaving;;) {
    co_await disks_.changed().until(
        [this] { return publisher_.is_taking_up_pages() || publisher_.holds_back_pages(); });
    if (publisher_.holds_back_pages()) {
      co_await announce_everything();
      co_await scheduler_.sleep(kHeirsLead);
      co_await scheduler_.sleep(until_the_groups_turn());
      publisher_.hold_back_pages(false);
      mirror_.touch();
      continue;
    }
    const auto has_ended = [this, spell = publisher_.spell()] {
      return publisher_.spell() != spell;
    };
    if (scheduler_.defends("sweep-before-paged"))
      co_await unless(disks_.changed(), has_ended, announce_everything());
    if (has_ended()) continue;
    scheduler_.reached("announcer: took up pages");
    publisher_.say_paged();
    leaving.cancel();
    for (size_t place = 0; place < disks_.size(); ++place)
      leaving.spawn(leave_the_list(place, mirror_.touch()));
  }
}

// Returns once a majority has had that at one moment.
Task<> Announcer::announce_everything() {
  RollCall::Sessions sessions{};
  const auto is_swept = [&](size_t d) { return sessions[d] == disks_[d].session(); };
  const auto keep_swept = [&](size_t place) -> Task<> {
    for (;; co_await scheduler_.sleep(kRetryAfter)) {
      co_await disks_.changed().until([&] { return !is_swept(place); });
      const auto done = co_await announce(place, Rows().set(), Way::kCall, mirror_.newest());
      sessions[place] = done ? done->session : 0;
      disks_.changed().notify();
    }
  };
  const auto swept = [&] { return disks_.where(is_swept) & mirror_.holders(1); };
  Tasks sweeps;
  disks_.for_each_link(sweeps, [&](size_t place) { sweeps.spawn(keep_swept(place)); });
  for (;;) {
    co_await disks_.changed().until([&] { return disks_.is_majority(swept()); });
    co_await disks_.await_the_rest([&] { return (disks_.keeping_up() & ~swept()).none(); },
                                   scheduler_.now());
    const RollCall call(disks_, swept(), sessions);
    if (co_await call.hear_majority(scheduler_.now() + disks_.timers().refresh())) break;
  }
  catch_up(disks_.all() & ~swept(), Rows().set());
}

// Every ballot reads the records of those that the table's note lists.
Task<> Announcer::leave_the_list(size_t place, Mirror::Version paged) {
  const Layout& layout = disks_.layout();
  const uint64_t session = disks_[place].session();
  if (!co_await mirror_.await_on(place, session, paged)) co_return;
  for (;; co_await scheduler_.sleep(scheduler_.random_up_to(kLeastLifeOfAList))) {
    const auto head = co_await cells_.read(place, session, layout.head(), Lane::kBallot);
    if (!head) co_return;
    const Flag flag = decode_flag(head->copy(place, layout.table_flag()));
    const TableNote note = decode_table_note(head->copy(place, layout.table_note()));
    if (note.nonce == flag.nonce && !note.lists(id_)) co_return;
    const bool lists_few = std::ranges::count_if(note.unpaged.bytes, std::identity()) == 1;
    if ((lists_few && note.nonce == flag.nonce) ||
        abs(Duration(cells_.date() - flag.date)) > kLeastLifeOfAList)
      break;
  }
  cells_.mend_table(place);
}

}  // namespace tenure
