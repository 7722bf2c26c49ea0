// How a Workbench adds disks to a cluster.
//
// A *newcomer* has a sealed label whose place is none of its own Label::seats, so nothing can use
// it. Once the old disks are sealed, it gets what one of them has that outlives a maintenance. Then
// all are *recounted*, the old ones first: each label gets the new count, or a step with the new
// places if hosts have ever changed them. So no new disk can be in a majority while any old one
// could still serve a cluster of the old size.

#include <algorithm>

#include "protocol/admin/workbench.h"
#include "protocol/io/porch.h"
#include "protocol/layout/filler.h"

namespace tenure {
namespace {

constexpr uint32_t kSectorsCopiedAtOnce = 2048;

bool is_newcomer(const Label& label) {
  return label.kind == Label::Kind::kTenure && !label.seats()[label.place];
}

}  // namespace

// No disk is added while one is left out.
DiskSet Workbench::new_places(bool adds_disks) const {
  DiskSet places;
  for (size_t index = disks_.size(); disks_.size() == listed() && index-- > 0;) {
    const Label& label = labels_[index];
    const size_t place = places_[index];
    if (step_.is_taken()) {
      places[place] = (label.state == Label::State::kSealed && is_newcomer(label)) ||
                      (adds_disks && !step_.seats(0)[place]);
      continue;
    }
    const auto has_its_place = [&](const Label& other) { return other.seats()[place]; };
    if (index == 0 || !(is_newcomer(label) ||
                        (label.cluster.disks == 0 && std::ranges::none_of(labels_, has_its_place))))
      break;
    places.set(place);
  }
  return places == listed_ ? DiskSet() : places;
}

// Places that have been given up lie among the others.
void Workbench::put_last(DiskSet places) {
  std::vector<size_t> order;
  for (const DiskSet some : {~places, places}) {
    for (size_t index = 0; index < disks_.size(); ++index) {
      if (some[places_[index]]) order.push_back(index);
    }
  }
  const auto reorder = [&]<typename T>(std::vector<T>& all) {
    std::vector<T> ordered;
    ordered.reserve(order.size());
    for (const size_t index : order) ordered.push_back(std::move(all[index]));
    all = std::move(ordered);
  };
  reorder(places_), reorder(disks_), reorder(labels_), reorder(old_headers_);
  members_ = disks_.size() - places.count();
}

bool Workbench::is_recounted(const Label& old) const {
  if (!step_.is_taken()) return old.cluster.disks > size();
  return old.step.is_seated_as(step_) && old.seats().count() > size();
}

bool Workbench::has_begun_to_recount() const {
  return std::ranges::any_of(labels_, std::bind_front(&Workbench::is_recounted, this));
}

// The disk that it is to be like, which for an old one is itself. Each is the model of as few
// newcomers as can be, so whatever a majority of the old disks had, a majority of all has
// afterwards.
size_t Workbench::model_of(size_t index) const {
  if (index < size()) return index;
  const DiskSet seats = labels_[index].seats();
  const size_t rank = (listed_ & ~seats & first_places(places_[index])).count();
  return std::ranges::find(places_, places_in(seats)[rank % seats.count()]) - places_.begin();
}

Task<Chore<>> Workbench::check_new_disk(size_t index) {
  const Label& label = labels_[index];
  RawDisk& disk = disks_[index];
  // One that hosts have removed, or failed to add, will do too.
  if (is_newcomer(label) || (step_.is_taken() && label.kind == Label::Kind::kTenure)) {
    if (label.place != places_[index] && label.state != Label::State::kSealed && step_.is_taken() &&
        step_.seats(0)[label.place]) {
      co_return as(Setback::kRefused,
                   disk.fault("is not empty: it has been a cluster's disk {}", label.place));
    }
    if (has_begun_to_recount() && label.place != places_[index])
      co_return as(Setback::kRefused,
                   disk.fault("is being added as disk {}: list it there", label.place));
    // The newcomers of one attempt share an ID, which the recount gives to the old disks too.
    const auto has_other_newcomers = [&](const Label& old) {
      return is_recounted(old) && old.cluster.id != label.cluster.id;
    };
    if (label.cluster.origin == newest().cluster.origin &&
        std::ranges::none_of(labels_, has_other_newcomers))
      co_return co_await check_signatures(index);
    co_return as(Setback::kRefused, disk.fault("is left over from another attempt to add disks"));
  }
  const Result<Buffer> start = co_await disk.read(disk.start(newest().cluster.layout));
  if (!start) co_return setback(Setback::kUnavailable, start.error());
  for (SectorNo address = 0; address < (*start)->size() / kSectorBytes; ++address) {
    const SectorView sector = sector_at(**start, address);
    if (!is_blank(sector) && !Porch::is_trace(sector, address))
      co_return as(Setback::kRefused, disk.fault("holds other data"));
  }
  co_return {};
}

Task<Chore<>> Workbench::label_newcomers(uint64_t keeper) {
  if (!has_new_disks() || has_begun_to_recount()) co_return {};
  Label label{Label::Kind::kTenure, newest().cluster, 0, 0, Label::State::kSealed, keeper};
  label.cluster.id = scheduler_.random();
  label.cluster.layout.will_sectors = 0;
  // It is older than any real step.
  if (step_.is_taken()) label.step = {.term = 1, .places = step_.seats(0)};
  for (size_t index = size(); index < listed(); ++index) {
    label.place = places_[index];
    if (Chore<> written = co_await relabel(index, label); !written) co_return written;
    for (size_t other = index + 1; other < listed(); ++other) {
      if (co_await read_label(other) == labels_[index])
        co_return as(Setback::kRefused,
                     disks_[other].fault("is disk {} listed twice", label.place));
    }
  }
  co_return {};
}

Task<Chore<>> Workbench::take_in_newcomers() {
  if (!has_new_disks()) co_return {};
  for (size_t index = size(); index < listed(); ++index) {
    const size_t model = model_of(index);
    const Layout& layout = labels_[model].cluster.layout;
    for (const Range range : std::array{Layout::kCordons, layout.wills(), layout.events()}) {
      if (Chore<> copied = co_await copy(range, model, index); !copied) co_return copied;
    }
  }
  if (Chore<> published = co_await publish_newcomers(); !published) co_return published;
  for (size_t index = 0; index < listed(); ++index) {
    Label label = labels_[index];
    const Label& model = labels_[model_of(index)];
    label.cluster = model.cluster;
    label.seal = model.seal;
    label.guests_as_of = model.guests_as_of;
    label.kept_ids = model.kept_ids;
    label.cluster.id = labels_.back().cluster.id;
    if (step_.is_taken()) {
      label.step = {.term = model.step.term, .count = 1, .places = listed_};
    } else {
      label.cluster.disks = listed();
    }
    // Hosts may have given the place to an earlier disk, or begun to.
    const Marks marks{.copies = label.seal.copies};
    if (index >= size() && (step_.is_taken() || marks.copies[label.place] > 0) &&
        scheduler_.defends("a-newcomer-follows-earlier-disks"))
      label.copy = marks.next_copy(label.place);
    if (Chore<> written = co_await relabel(index, label); !written) co_return written;
  }
  members_ = listed();
  co_return {};
}

// Hosts that go by a step join even with the old list, and so must be able to find the new disks.
Task<Chore<>> Workbench::publish_newcomers() {
  Chore<AddressBook> book = co_await read_addresses();
  if (!book) co_return tl::unexpected(book.error());
  if (!step_.is_taken() && book->version() == 0) co_return {};
  for (size_t index = size(); index < listed(); ++index) {
    const std::string address = disks_[index].address();
    book->disks[places_[index]] = {book->version() + 1,
                                   address.size() > AddressBook::kLongestAddress ? "" : address};
  }
  const Extent extent = book->encode(newest().cluster.origin);
  for (size_t index = 0; index < size(); ++index) {
    if (Chore<> written = co_await write(index, extent); !written) co_return written;
  }
  co_return {};
}

Task<Chore<>> Workbench::copy(Range range, size_t from, size_t to) {
  while (range.count > 0) {
    const Range part = range.take(kSectorsCopiedAtOnce);
    const Result<Buffer> data = co_await disks_[from].read_past_errors(part);
    if (!data) co_return setback(Setback::kUnavailable, data.error());
    // Spare IDs have never been written.
    if (labels_[from].cluster.layout.gated_ids > 0 && is_blank(**data)) continue;
    const Extent extent{part.first, *data};
    if (Chore<> written = co_await write(to, extent); !written) co_return written;
  }
  co_return {};
}

}  // namespace tenure
