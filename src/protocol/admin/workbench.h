#pragma once

#include <functional>
#include <vector>

#include "protocol/admin/remains.h"
#include "protocol/chore.h"
#include "protocol/io/raw_disk.h"
#include "protocol/layout/address_book.h"

namespace tenure {

// A list can have gaps, once disks have been removed.
DiskSet listed_places(const std::vector<Disk*>& disks);

// The disks that one run of maintenance works on.
//
// No watchdog fences that run, so it may freeze, and wake after another has finished. It therefore
// writes one thing at a time, and only while every label is as it last left it. If it freezes
// between that check and the write, it is killed before another run has waited its fence time.
// Only if its whole machine stops can that write be late. It has an old label or an old checksum,
// so hosts never believe it. But it does damage, so each run first announces itself.
class Workbench {
 public:
  Workbench(Scheduler& scheduler, const std::vector<Disk*>& disks, DiskSet without,
            std::function<void(Duration)> kill_after);

  Task<Chore<>> connect();
  // Fails unless they are one cluster's disks, in order, and hold nobody else's data. `adds_disks`
  // is the operator's word that those which the cluster lacks are to be added.
  Task<Chore<>> read_labels(bool adds_disks);

  // With those that are left out or to be added.
  size_t listed() const { return listed_.count(); }
  // For that disk's label in the next revision, whose floor is that. It has the places, if hosts
  // have ever changed them.
  Step step_for(const Label& label, Generation floor) const;
  bool has_had_steps() const { return step_.is_taken(); }
  // These count only the disks that are neither left out nor yet to be added.
  size_t size() const { return members_; }
  const Label& label(size_t index) const { return labels_[index]; }
  // Of the revision that is furthest on.
  const Label& newest() const;
  // Its cluster, with the size of wills that it had before any seal.
  Cluster last_cluster() const;
  // Of the runs that had announced themselves, and not finished, when the labels were read.
  const std::vector<uint64_t>& keepers() const { return keepers_; }
  bool has_old_format() const;
  SectorNo least_size() const;
  Result<> check_wwids() const;
  Result<> check_size(const Layout& layout) const;

  Task<Chore<std::vector<Remains>>> read();
  Task<Result<Buffer>> read(size_t index, Ranges ranges);
  // From all the disks. It lacks what a new revision ends: the plan, the retired disks, and the
  // address of a LUN for which this run has a copy.
  Task<Chore<AddressBook>> read_addresses();
  // The name of a lost lease that has a definition, if there is any.
  Task<Result<std::optional<std::string>>> find_lost_guest();
  Task<Chore<>> write(size_t index, Extent extent);
  // See RawDisk::erase_end. Nothing of ours lies there, so it may land at any time.
  Task<Result<>> erase_end(size_t index) { return disks_[index].erase_end(); }
  Task<Chore<>> relabel(size_t index, Label label);
  // Writes only the header's second copy, which nothing goes by while the first is good. So this
  // write alone does no harm if it is late.
  Task<Chore<>> announce(size_t index, Label label);
  // Takes a sealed disk of an old format to that label, which is sealed too.
  Task<Chore<>> convert(size_t index, Label label);
  Task<Chore<>> drain(Duration least, size_t writes);
  // Opens those of the disk's gates in `layout`. A run that was interrupted leaves gates whose
  // checksums are for a revision that never began, so kLeftOpen ignores the checksums.
  enum class Gates { kLeftOpen, kMayBeOpen };
  Task<Result<>> read_gates(size_t index, Layout& layout, Gates which);

  // The list may have disks that are to be added. They get the last indexes: see new_disks.cc.
  bool has_new_disks() const { return size() < disks_.size(); }
  bool has_blank_disks() const { return labels_.back().kind == Label::Kind::kBlank; }
  Task<Chore<>> label_newcomers(uint64_t keeper);
  // The others must be sealed.
  Task<Chore<>> take_in_newcomers();

 private:
  DiskSet new_places(bool adds_disks) const;
  void put_last(DiskSet places);
  bool is_recounted(const Label& old) const;
  bool has_begun_to_recount() const;
  size_t model_of(size_t index) const;
  Task<Chore<>> publish_newcomers();
  Task<Chore<>> check_new_disk(size_t index);
  Task<Chore<>> copy(Range range, size_t from, size_t to);

  Task<Result<Label>> read_label(size_t index);
  Result<> follow_steps(DiskSet added);
  Task<Chore<>> read_keepers(size_t index);
  Extent headers_for(size_t index, const Label& label) const;
  Task<Result<Remains>> read_remains(size_t index);
  // Where a drain check may write.
  Range probes(size_t index) const;
  Task<Chore<>> check_labels_unchanged();
  Result<> check_label(size_t index) const;
  Task<Chore<>> check_signatures(size_t index);

  Scheduler& scheduler_;
  const std::function<void(Duration)> kill_after_;
  DiskSet listed_;
  Step step_;
  size_t members_ = 0;
  std::vector<size_t> places_;
  std::vector<RawDisk> disks_;
  std::vector<Label> labels_;
  std::vector<uint64_t> keepers_;
  std::vector<Buffer> old_headers_;  // As last read, of each disk that has an old format.
};

}  // namespace tenure
