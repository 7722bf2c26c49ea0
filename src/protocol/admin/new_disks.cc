// How a Workbench adds disks to a cluster.
//
// A *newcomer* has a sealed label whose place lies beyond its count of disks, so nothing can use
// it. Once the old disks are sealed, it gets what one of them has that outlives a maintenance. Then
// all are *recounted*: each label gets the new count, in the order of the places. So no new disk
// can be in a majority while any old one could still serve a cluster of the old size.

#include <algorithm>

#include "protocol/admin/workbench.h"
#include "protocol/io/porch.h"
#include "protocol/layout/filler.h"

namespace tenure {
namespace {

constexpr uint32_t kSectorsCopiedAtOnce = 2048;

bool is_newcomer(const Label& label) {
  return label.kind == Label::Kind::kTenure && label.place >= label.cluster.disks;
}

// The disk that it is to be like, which for an old one is itself. Each is the model of as few
// newcomers as can be, so whatever a majority of the old disks had, a majority of all has
// afterwards.
size_t model_of(const Label& label) { return label.place % label.cluster.disks; }

}  // namespace

bool Workbench::is_new(size_t index) const {
  const Label& label = labels_[index];
  const auto has_its_place = [&](const Label& other) { return other.cluster.disks > index; };
  return disks_.size() == listed() && index > 0 &&
         (is_newcomer(label) ||
          (label.cluster.disks == 0 && std::ranges::none_of(labels_, has_its_place)));
}

bool Workbench::has_begun_to_recount() const {
  return std::ranges::any_of(labels_,
                             [this](const Label& old) { return old.cluster.disks > size(); });
}

Task<Chore<>> Workbench::check_new_disk(size_t index) {
  const Label& label = labels_[index];
  RawDisk& disk = disks_[index];
  if (is_newcomer(label)) {
    if (has_begun_to_recount() && label.place != index)
      co_return as(Setback::kRefused,
                   disk.fault("is being added as disk {}: list it there", label.place));
    // The newcomers of one attempt share an ID, which the recount gives to the old disks too.
    const auto has_other_newcomers = [&](const Label& old) {
      return old.cluster.disks > size() && old.cluster.id != label.cluster.id;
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
  for (size_t index = size(); index < listed(); ++index) {
    label.place = index;
    if (Chore<> written = co_await relabel(index, label); !written) co_return written;
    for (size_t other = index + 1; other < listed(); ++other) {
      if (co_await read_label(other) == labels_[index])
        co_return as(Setback::kRefused, disks_[other].fault("is disk {} listed twice", index));
    }
  }
  co_return {};
}

Task<Chore<>> Workbench::take_in_newcomers() {
  if (!has_new_disks()) co_return {};
  for (size_t index = size(); index < listed(); ++index) {
    const size_t model = model_of(labels_[index]);
    const Layout& layout = labels_[model].cluster.layout;
    for (const Range range : std::array{Layout::kCordons, layout.wills(), layout.events()}) {
      if (Chore<> copied = co_await copy(range, model, index); !copied) co_return copied;
    }
  }
  for (size_t index = 0; index < listed(); ++index) {
    Label label = labels_[index];
    const Label& model = labels_[model_of(label)];
    label.cluster = model.cluster;
    label.seal = model.seal;
    label.guests_as_of = model.guests_as_of;
    label.kept_ids = model.kept_ids;
    label.cluster.id = labels_.back().cluster.id;
    label.cluster.disks = listed();
    if (Chore<> written = co_await relabel(index, label); !written) co_return written;
  }
  members_ = listed();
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
