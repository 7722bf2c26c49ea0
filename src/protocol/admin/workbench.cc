#include "protocol/admin/workbench.h"

#include <algorithm>

#include "base/on_exit.h"
#include "protocol/admin/old_formats.h"
#include "protocol/io/other_data.h"
#include "protocol/lost/leftovers.h"

#include "protocol/layout/cell.h"
#include "protocol/layout/filler.h"

namespace tenure {
namespace {

Task<> drain_one(Task<Result<>> check, Result<>& outcome) {
  if (Result<> drained = co_await check; !drained) outcome = std::move(drained);
}

// While a header of format 1 stands, Tenure 0.1 can use the disk, whatever an interrupted upgrade
// has put further in. Only one that is from an earlier revision is a late write.
bool supersedes(const Label& label, const Label& format1) {
  if (label.kind == Label::Kind::kOtherVersion) return true;
  return label.cluster.origin == format1.cluster.origin &&
         label.cluster.revision > format1.cluster.revision;
}

}  // namespace

DiskSet listed_places(const std::vector<Disk*>& disks) {
  DiskSet places;
  for (size_t place = 0; place < std::min(disks.size(), kMaxDisks); ++place)
    places[place] = !disks[place]->address().empty() && disks[place]->address() != kNoDisk;
  return places;
}

Workbench::Workbench(Scheduler& scheduler, const std::vector<Disk*>& disks, DiskSet without,
                     std::function<void(Duration)> kill_after)
    : scheduler_(scheduler), kill_after_(std::move(kill_after)), listed_(listed_places(disks)) {
  for (const size_t place : places_in(listed_ & ~without)) {
    places_.push_back(place);
    disks_.emplace_back(scheduler, *disks[place], place);
  }
  members_ = disks_.size();
  labels_.resize(size());
  old_headers_.resize(size());
}

Task<Chore<>> Workbench::connect() {
  for (size_t index = 0; index < size(); ++index) {
    const Result<> connected = co_await disks_[index].connect();
    if (connected) continue;
    co_return setback(Setback::kUnavailable,
                      fmt::format("{}. To go on without it, add --without {}", connected.error(),
                                  places_[index]));
  }
  co_return {};
}

Task<Result<Label>> Workbench::read_label(size_t index) {
  RawDisk& disk = disks_[index];
  Result<Label> label = co_await disk.read_label();
  if (!label) co_return label;
  Result<Buffer> headers = Buffer();
  if (label->kind == Label::Kind::kVersion2) {
    headers = co_await disk.read_past_errors(kFormat2.headers);
    if (!headers) co_return tl::make_unexpected(headers.error());
    label = kFormat2.decode_headers(**headers).value_or(Label{Label::Kind::kOtherData});
  }
  const Result<Buffer> start = co_await disk.read_past_errors(kFormat1.headers);
  if (!start) co_return tl::make_unexpected(start.error());
  const std::optional<Label> first = kFormat1.decode_headers(**start);
  if (first && !supersedes(*label, *first)) {
    old_headers_[index] = *start;
    co_return *first;
  }
  old_headers_[index] = *headers;
  co_return label->kind == Label::Kind::kVersion1 ? Label{Label::Kind::kOtherData} : label;
}

Task<Chore<>> Workbench::read_labels(bool adds_disks) {
  keepers_.clear();
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Result<Label> label = co_await read_label(index);
    if (!label) co_return setback(Setback::kUnavailable, label.error());
    labels_[index] = *label;
  }
  const auto first = std::ranges::find(labels_, Label::Kind::kTenure, &Label::kind);
  for (const Label& label : std::ranges::subrange(first, labels_.end())) {
    if (label.cluster.origin == first->cluster.origin && label.step.follows(step_))
      step_ = label.step;
  }
  const DiskSet added = new_places(adds_disks);
  if (Result<> followed = follow_steps(added); !followed) co_return as(Setback::kRefused, followed);
  put_last(added);
  for (size_t index = 0; index < size(); ++index) {
    if (Result<> fits = check_label(index); !fits) co_return as(Setback::kRefused, fits);
    if (Chore<> ours = co_await check_signatures(index); !ours) co_return ours;
    if (Chore<> read = co_await read_keepers(index); !read) co_return read;
  }
  for (size_t index = size(); index < disks_.size(); ++index) {
    if (Chore<> fits = co_await check_new_disk(index); !fits) co_return fits;
  }
  co_return {};
}

// Hosts may have changed the number of disks. If they stopped in a joint step, any of them may have
// gone on to either side, so this takes a majority of both, and keeps every disk.
Result<> Workbench::follow_steps(DiskSet added) {
  if (!step_.is_taken() || !scheduler_.defends("maintenance-follows-the-places")) return {};
  const DiskSet places = step_.seats(0);
  if ((places & ~listed_).any())
    return failure("the cluster now has the disks {}: list each in its place",
                   describe_places(places));
  DiskSet present;
  for (const size_t place : places_) present.set(place);
  for (const size_t place : places_in(present & ~places & ~added))
    return failure("the cluster has no disk {0} any more: list it as \"-\", or add --without {0}",
                   place);
  listed_ = places | added;
  if (step_.is_most(present, places.count())) return {};
  return failure(
      "only a minority of the disks {} can be left out",
      describe_places(is_majority_of(places, present) ? places & ~step_.moving : places));
}

Step Workbench::step_for(const Label& label, Generation floor) const {
  if (!step_.is_taken()) return {};
  if (has_new_disks() && !is_recounted(label))
    return {.term = floor, .places = labels_.back().seats()};
  return {.term = floor, .count = 1, .places = listed_};
}

// An announcement for another revision is a late write.
Task<Chore<>> Workbench::read_keepers(size_t index) {
  const Label& first = labels_[index];
  const Result<Buffer> headers = co_await disks_[index].read_past_errors(
      first.is_old() ? format_of(first).headers : Layout::kHeaders);
  if (!headers) co_return setback(Setback::kUnavailable, headers.error());
  Bytes alone = **headers;
  std::fill_n(alone.begin(), kSectorBytes, 0);
  const Label second = first.is_old() ? format_of(first).decode_headers(alone).value_or(Label{})
                                      : decode_headers(alone);
  for (const Label& label : {first, second}) {
    if (label.keeper != 0 && label.cluster.id == first.cluster.id) keepers_.push_back(label.keeper);
  }
  co_return {};
}

// Format 1 has its header where other programs write, and beside it tables that may need mending.
Task<Chore<>> Workbench::check_signatures(size_t index) {
  if (labels_[index].kind == Label::Kind::kVersion1) co_return {};
  const Result<Buffer> start = co_await disks_[index].read_signatures();
  if (!start) co_return setback(Setback::kUnavailable, start.error());
  if (!starts_with_other_data(**start)) co_return {};
  co_return as(Setback::kRefused,
               disks_[index].fault("holds other data. If the LUN has been put to another use, add "
                                   "--without {}. If nobody needs that data, zero the first MiB",
                                   places_[index]));
}

Result<> Workbench::check_label(size_t index) const {
  const Label& label = labels_[index];
  const RawDisk& disk = disks_[index];
  if (label.kind == Label::Kind::kOtherVersion)
    return disk.fault("has a disk format that this version of Tenure does not know");
  if (label.kind != Label::Kind::kTenure && !label.is_old()) {
    return disk.fault("is not a Tenure disk. To go on without it, add --without {}",
                      places_[index]);
  }
  if (label.cluster.origin != labels_.front().cluster.origin)
    return disk.fault("and disk {} belong to different clusters", places_.front());
  // One that counts fewer is from before disks were added, or has yet to be recounted.
  const size_t count = label.cluster.disks;
  if (!step_.is_taken() && (count > listed() || (count < listed() && disks_.size() < listed()) ||
                            label.place >= count)) {
    return disk.fault("belongs to a cluster of {} disks, but {} are listed", count, listed());
  }
  if (label.state == Label::State::kSealed && !label.seats()[label.place])
    return disk.fault("is being added: list every disk, and leave none out");
  if (label.place != places_[index])
    return disk.fault("was formatted as disk {}: list each disk once, in that order", label.place);
  return label.kind == Label::Kind::kTenure ? disk.check_size(label.cluster.layout) : Result<>();
}

// A restore can leave two histories, of which neither follows the other. Hosts ran on the larger.
const Label& Workbench::newest() const {
  const auto members = std::span(labels_).first(size());
  const auto progress = [&](const Label& label) {
    const auto is_later = [&](const Label& other) { return other.cluster.follows(label.cluster); };
    const auto is_alike = [&](const Label& other) { return other.cluster.id == label.cluster.id; };
    return std::tuple(std::ranges::none_of(members, is_later),
                      std::ranges::count_if(members, is_alike),
                      label.state != Label::State::kSealed, label.cluster.floor,
                      std::ranges::count(members, label.cluster, &Label::cluster));
  };
  return *std::ranges::max_element(members, {}, progress);
}

Cluster Workbench::last_cluster() const {
  Cluster last = newest().cluster;
  last.layout.will_sectors = std::max(last.layout.will_sectors, newest().seal.will_sectors);
  return last;
}

bool Workbench::has_old_format() const { return std::ranges::any_of(labels_, &Label::is_old); }

SectorNo Workbench::least_size() const {
  return std::ranges::min_element(disks_, {}, &RawDisk::size)->size();
}

Result<> Workbench::check_wwids() const {
  for (const RawDisk& disk : disks_) {
    if (disk.wwid().empty()) return disk.fault("{}", kHasNoWwid);
  }
  return {};
}

Result<> Workbench::check_size(const Layout& layout) const {
  for (const RawDisk& disk : disks_) {
    if (Result<> fits = disk.check_size(layout); !fits) return fits;
  }
  return {};
}

Task<Result<std::optional<std::string>>> Workbench::find_lost_guest() {
  const Cluster last = last_cluster();
  std::vector<RawDisk*> disks;
  for (size_t index = 0; index < size(); ++index) {
    const Label& label = labels_[index];
    if (label.cluster.layout == last.layout &&
        (label.state == Label::State::kSealed || label.cluster.id == last.id))
      disks.push_back(&disks_[index]);
  }
  if (disks.empty()) co_return std::nullopt;
  co_return co_await wills::find_lost_guest(std::move(disks), last);
}

Task<Chore<AddressBook>> Workbench::read_addresses() {
  AddressBook book;
  for (size_t index = 0; index < size(); ++index) {
    const Result<Buffer> sectors = co_await disks_[index].read_past_errors(Layout::kAddresses);
    if (!sectors) co_return setback(Setback::kUnavailable, sectors.error());
    book.absorb(**sectors, labels_[index].cluster.origin);
  }
  if (book.version() == 0) co_return book;
  const Generation version = book.version() + 1;
  book.plan = {{version}};
  for (AddressBook::Entry& entry : book.disks) entry = {version, entry.address};
  for (size_t index = 0; index < size(); ++index) {
    if (labels_[index].was_copied_to(disks_[index].wwid())) book.disks[places_[index]] = {version};
  }
  co_return book;
}

Task<Chore<>> Workbench::check_labels_unchanged() {
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Result<Label> label = co_await read_label(index);
    if (!label) co_return setback(Setback::kUnavailable, label.error());
    if (*label == labels_[index]) continue;
    scheduler_.reached("maintenance: gave way to another run");
    co_return setback(Setback::kBusy, "another run of maintenance has taken over");
  }
  co_return {};
}

Task<Result<Remains>> Workbench::read_remains(size_t index) {
  const Label& label = labels_[index];
  const bool sealed = label.state == Label::State::kSealed;
  if (label.is_old()) {
    const Result<Buffer> read = co_await disks_[index].read_past_errors(
        format_of(label).survey(label.cluster.layout.host_ids));
    co_return read.map([&](const Buffer& found) {
      const Remains remains = format_of(label).decode_remains(label, *found);
      // Its label has no room for a Seal, but its marks stay until it has been converted.
      return sealed ? Remains{.label = label, .marks = remains.marks} : remains;
    });
  }
  if (sealed) co_return remains_of_sealed(label);
  Label opened = label;
  Layout& layout = opened.cluster.layout;
  for (size_t other = 0; other < size() && scheduler_.defends("maintenance-looks-behind-gates");
       ++other) {
    if (labels_[other].cluster.layout != layout || labels_[other].state == Label::State::kSealed)
      continue;
    if (const Result<> read = co_await read_gates(other, layout, Gates::kMayBeOpen); !read)
      co_return tl::make_unexpected(read.error());
  }
  const Result<Buffer> front = co_await read(index, open_front_of(layout));
  co_return front.map([&](const Buffer& sectors) { return decode_remains(opened, *sectors); });
}

Task<Result<Buffer>> Workbench::read(size_t index, Ranges ranges) {
  Bytes sectors;
  for (const Range range : ranges) {
    const Result<Buffer> read = co_await disks_[index].read_past_errors(range);
    if (!read) co_return tl::make_unexpected(read.error());
    sectors.insert(sectors.end(), (*read)->begin(), (*read)->end());
  }
  co_return std::make_shared<const Bytes>(std::move(sectors));
}

Task<Result<>> Workbench::read_gates(size_t index, Layout& layout, Gates which) {
  if (layout.gated_ids == 0) co_return {};
  const Result<Buffer> read =
      co_await disks_[index].read_past_errors({layout.gate(0), Layout::kGates});
  for (uint32_t gate = 0; read && gate < Layout::kGates; ++gate) {
    const SectorView sector = sector_at(**read, gate);
    const bool is_bad = !is_intact(sector, labels_[index].cluster.id, layout.gate(gate));
    if (stamp_of(sector) == kOpenGate || (is_bad && which == Gates::kMayBeOpen)) layout.open(gate);
  }
  co_return read.map([](const Buffer&) {});
}

Task<Chore<std::vector<Remains>>> Workbench::read() {
  std::vector<Remains> found;
  for (size_t index = 0; index < size(); ++index) {
    Result<Remains> remains = co_await read_remains(index);
    if (!remains) co_return setback(Setback::kUnavailable, remains.error());
    // Majorities are of the disks on which hosts can have run, whatever each label counts.
    remains->label.cluster.disks = has_new_disks() ? size() : listed();
    const Cluster& last = newest().cluster;
    Cluster& own = remains->label.cluster;
    remains->is_of_another_history =
        own.revision > last.revision ||
        (own.revision == last.revision && own.id != last.id && !remains->sealed());
    remains->predates_added_disks =
        own.revision < last.revision && (newest().seats() & ~labels_[index].seats()).any();
    own.revision = std::min(own.revision, last.revision);
    remains->lun = disks_[index].wwid();
    found.push_back(std::move(*remains));
  }
  const Chore<> unchanged = co_await check_labels_unchanged();
  co_return unchanged.map([&] { return std::move(found); });
}

Task<Chore<>> Workbench::write(size_t index, Extent extent) {
  const auto fence = [](const Label& label) { return label.cluster.timers.fence; };
  kill_after_(fence(std::ranges::min(labels_, {}, fence)));
  const OnExit spared([this] { kill_after_(0s); });
  if (Chore<> unchanged = co_await check_labels_unchanged(); !unchanged) co_return unchanged;
  co_return as(Setback::kUnavailable, co_await disks_[index].write(std::move(extent)));
}

Extent Workbench::headers_for(size_t index, const Label& label) const {
  return label.is_old() ? format_of(label).relabel(*old_headers_[index], label)
                        : encode_headers(label);
}

Task<Chore<>> Workbench::announce(size_t index, Label label) {
  const Extent both = headers_for(index, label);
  const Extent second{both.first + 1, std::make_shared<const Bytes>(
                                          both.data->begin() + kSectorBytes, both.data->end())};
  if (Chore<> written = co_await write(index, second); !written) co_return written;
  // The first copy may be bad.
  if (co_await read_label(index) == label) labels_[index] = label;
  co_return {};
}

Task<Chore<>> Workbench::relabel(size_t index, Label label) {
  // No host of the old revision runs any more, so this is how a cluster moves to copies of its
  // LUNs.
  if (label.cluster.id != labels_[index].cluster.id) label.wwid = disks_[index].wwid();
  const Chore<> written = co_await write(index, headers_for(index, label));
  if (written) labels_[index] = label;
  co_return written;
}

// A header of format 1 goes last, as until then it is the only one that has the floor.
Task<Chore<>> Workbench::convert(size_t index, Label label) {
  if (Chore<> filled = co_await write(index, encode_no_cordons()); !filled) co_return filled;
  if (labels_[index].kind == Label::Kind::kVersion2) co_return co_await relabel(index, label);
  Chore<> written = co_await write(index, encode_headers(label));
  if (written) written = co_await write(index, encode_signpost());
  if (written) labels_[index] = label;
  co_return written;
}

Range Workbench::probes(size_t index) const {
  const Label& label = labels_[index];
  return label.is_old() ? format_of(label).probes(label.cluster.layout.host_ids)
                        : Layout::scratch();
}

Task<Chore<>> Workbench::drain(Duration least, size_t writes) {
  Result<> outcome;
  std::vector<Task<>> checks;
  for (size_t index = 0; index < disks_.size(); ++index) {
    // Probes on a disk that has no label yet would pass for somebody else's data.
    if (labels_[index].kind == Label::Kind::kBlank) continue;
    checks.push_back(drain_one(disks_[index].drain(least, probes(index), writes), outcome));
  }
  co_await run_together(scheduler_, std::move(checks));
  co_return as(Setback::kUnavailable, std::move(outcome));
}

}  // namespace tenure
