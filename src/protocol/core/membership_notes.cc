// What a membership keeps in the notebook, and how a new daemon carries on from it.

#include "protocol/core/membership.h"
#include "protocol/core/sightings_notes.h"

namespace tenure {
namespace {

using Kind = Notebook::Kind;

std::string_view text_of(const Extent& extent) {
  return {reinterpret_cast<const char*>(extent.data->data()), extent.data->size()};
}

Bytes bytes_of(std::string_view text, size_t sectors) {
  Bytes bytes(text.begin(), text.end());
  bytes.resize(sectors * kSectorBytes);
  return bytes;
}

// The last daemon may have promised to count no write on some disk.
Marks with_step(Marks marks, const Notebook& notebook, const Scheduler& scheduler) {
  if (scheduler.defends("a-step-outlasts-a-restart"))
    marks.step = Membership::identity_in(notebook)->step;
  return marks;
}

}  // namespace

std::optional<Membership::Identity> Membership::identity_in(const Notebook& notebook) {
  auto notes = notebook.inherited(Kind::kMember);
  if (notes.empty()) return std::nullopt;
  Identity identity;
  std::string_view headers;
  notes.begin()->second.get(headers, identity.id, identity.incarnation.epoch, identity.host_name,
                            identity.demands_identities, identity.incarnation.salt);
  identity.cluster = decode_headers(bytes_of(headers, Layout::kHeaders.count)).cluster;
  Notebook::Note step = notebook.inherited(Kind::kStep)[""];
  std::apply([&](auto&... fields) { step.get(fields...); }, identity.step.fields());
  return identity;
}

void Membership::keep_in(Notebook& notebook) {
  notebook_ = &notebook;
  notebook.put(Kind::kMember, "", text_of(encode_headers(disks_.cluster(), 0)), id_, epoch(),
               record_.host_name, disks_[0].demands_identity(), incarnation().salt);
  notebook.before_each_commit([this] { note_sectors(); });
  note_progress();
}

// Sectors are noted as the disks have them, so whatever an entry holds is kept, and in its place.
void Membership::note_sectors() {
  for (const size_t index : ledger_.take_changed_sectors()) {
    ExtentBuilder sector(0, 0);
    ledger_.compose_sector(index, {}, sector);
    notebook_->put(Kind::kEntries, std::to_string(index), static_cast<uint64_t>(index),
                   text_of(sector.finish()));
  }
}

void Membership::commit_progress() {
  if (notebook_ == nullptr) return;
  // A host that has said that it left holds nothing, and must not come back.
  record_.left ? notebook_->clear() : note_progress();
  notebook_->commit();
}

// A note that is some pulses behind still dates the later ones, by their ages.
void Membership::note_peers() {
  peers_noted_ = scheduler_.now();
  if (notebook_ != nullptr) note_sightings(roster_, *notebook_);
}

void Membership::note_progress() {
  const Time now = scheduler_.now();
  const Mirror::Progress& progress = mirror_.progress();
  const std::string_view inherited(reinterpret_cast<const char*>(&inherited_),
                                   inherited_.empty() ? 0 : sizeof inherited_);
  notebook_->put(Kind::kProgress, "", armed_, date_, renewed_, record_.renewal, renewing_,
                 record_.changes, std::max(record_.highest, roster_.clock().at(now)), now,
                 record_.renewed, record_.vouched, progress.composed, progress.acknowledged,
                 progress.unended, note_drains(), inherited, roster_.board().marks().copies,
                 roster_.board().marks().admitted, progress.acknowledged_by,
                 publisher_.holds_back_pages(), boot_);
  notebook_->put(Kind::kPulses, "", pulses_.progress(), saved(), disks_.disowned(), disowned_,
                 disks_.deserted() & ~disks_.disowned(), roster_.divergence().split_by(),
                 testimony_.note(), pulses_.pasts(), missed_hosts_.since, missed_hosts_.until,
                 missed_hosts_.undrained);
  notebook_->put(Kind::kSpans, "", span_, disks_.setting(), span_choice_.equipment().shortest_reset,
                 hastened_, roster_.is_enrolled(), roster_.is_on_probation(), roster_.size(),
                 note_filler(), won_, obeys_, last_ordered_, span_choice_.slow_spell(), paused_,
                 names_.stated, names_.agreed, limit_, latest_deadline_);
  // Release 0.4.1 looks at the level only when it joins. If it took over from this daemon, it would
  // break what this host has promised under a step or a limit, so this comes before any such pulse.
  if (roster_.board().marks().level >= kFeatureLevel) notebook_->bar_older_releases();
  if (Step step = disks_.step(); step.is_taken())
    std::apply([this](auto&... fields) { notebook_->put(Kind::kStep, "", fields...); },
               step.fields());
}

// The last daemon's end aborted its writes, and they are over only after a drain check.
void Membership::assume_aborted_writes(DiskSet unended) {
  for (const size_t place : places_in(unended & disks_.all())) {
    scheduler_.reached("resume: drained for a write in flight");
    disks_[place].assume_unended(disks_.layout().pages());
  }
  if (!scheduler_.defends("a-new-daemon-drains-for-filler")) filling_.reset();
  filling_ &= disks_.all();
  for (const size_t place : places_in(filling_)) {
    for (const Range space : disks_.layout().spaces_of(id_)) disks_[place].assume_unended(space);
  }
}

void Membership::resume(Notebook& notebook) {
  const Time now = scheduler_.now();
  Mirror::Progress progress;
  Time noted = now;
  Marks marks;
  std::string_view inherited;
  bool holds_back_pages = false;
  boot_ = 0;
  notebook.inherited(Kind::kProgress)[""].get(
      armed_, date_, renewed_, record_.renewal, renewing_, record_.changes, record_.highest, noted,
      record_.renewed, record_.vouched, progress.composed, progress.acknowledged, progress.unended,
      drained_, inherited, marks.copies, marks.admitted, progress.acknowledged_by, holds_back_pages,
      boot_);
  publisher_.hold_back_pages(holds_back_pages);
  Duration shortest_reset{};
  bool enrolled = false;
  bool was_reloaded = false;
  bool on_probation = false;
  HostId open_ids = id_;
  notebook.inherited(Kind::kSpans)[""].get(span_, marks.setting, shortest_reset, hastened_,
                                           enrolled, on_probation, open_ids, filling_, won_, obeys_,
                                           last_ordered_, span_choice_.slow_spell(), was_reloaded,
                                           names_.stated, names_.agreed, limit_, latest_deadline_);
  names_.wanted = names_.agreed;
  // The time with no daemon shows nothing of the disks' pace.
  if (span_choice_.slow_spell().since != kNever) span_choice_.slow_spell().last += now - noted;
  if (disks_.layout().has_gate(open_ids)) disks_.note_open_gate(disks_.layout().gate_of(open_ids));
  if (enrolled) roster_.note_enrolled();
  if (!on_probation) roster_.end_probation();
  ordered_ = obeys_ = obeys_ || hastened_;
  span_choice_.set_shortest_reset(shortest_reset);
  // A disk that this host has said it knows to be replaced must not count for one more renewal.
  roster_.board().learn(with_step(marks, notebook, scheduler_));
  inherited.copy(reinterpret_cast<char*>(&inherited_), sizeof inherited_);
  // An empty roster would take this ID for one that never had another holder.
  roster_.board().learn(id_, {.retired = epoch() - 1, .drained = drained_});
  limit_drains(drained_);
  roster_.drain_for(id_, disks_.all());
  roster_.clock().observe(record_.highest + (now - noted).count(), now);
  restore_ledger(notebook);
  resume_sightings(roster_, notebook);

  resumed_ = now;
  assume_aborted_writes(progress.unended);
  Pulses::Progress pulses;
  Pulses::Pasts pasts;
  DiskSet disowned;
  DiskSet deserted;
  Generation split_by = 0;
  Testimony::Note testimony;
  notebook.inherited(Kind::kPulses)[""].get(pulses, saved_before_, disowned, disowned_, deserted,
                                            split_by, testimony, pasts, missed_hosts_.since,
                                            missed_hosts_.until, missed_hosts_.undrained);
  testimony_.resume(testimony);
  // Peers go by its last pulse, which may say that it renews only on the other disks.
  roster_.divergence().resume(disowned, id_);
  roster_.divergence().resume_desertion(deserted, split_by);
  pulses_.resume(pulses, pasts, !was_reloaded);
  mirror_.resume(progress, [this](Mirror::Version version) {
    // Until it has had a version, the disk rightly shows the ID's last holder.
    if (version == 0) return Extent();
    return ExtentBuilder(0, disks_.layout().record(id_)).begin_sector({epoch(), version}).finish();
  });
  keep_in(notebook);
}

void Membership::restore_ledger(const Notebook& notebook) {
  // Every generation that was granted had been written, so `highest` will do as the floor.
  ledger_ = Ledger(record_.highest, record_.changes + 1);
  for (auto [key, note] : notebook.inherited(Kind::kEntries)) {
    uint64_t index = 0;
    std::string_view text;
    note.get(index, text);
    const Bytes sector = bytes_of(text, 1);
    std::vector<Entry> entries;
    decode_entries(sector_at(sector, 0), entries);
    for (const Entry& entry : entries) {
      ledger_.put(entry, index);
      roster_.clock().observe(std::max(entry.generation, entry.ticket), scheduler_.now());
    }
  }
}

Task<> Membership::await_first_write() {
  if (resumed())
    co_await mirror_.await_majority(mirror_.newest(), resumed_ + 2 * disks_.timers().drain);
}

Task<bool> Membership::pause(Time deadline) {
  paused_ = true;
  note_peers();
  commit_progress();
  const auto ended = [this] { return disks_.all() & ~mirror_.progress().unended; };
  co_await disks_.changed().until([&] { return (disks_.answering() & ~ended()).none(); }, deadline);
  co_return disks_.is_majority(ended() & disks_.answering());
}

void Membership::unpause() {
  paused_ = false;
  disks_.changed().notify();
}

}  // namespace tenure
