#pragma once

#include <optional>
#include <span>
#include <string>

#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/record.h"

namespace tenure {

// What hosts have left on one disk, read by that disk's own label.
class Remains {
 public:
  // `survey` is the label's Layout::survey(), or null if the disk is sealed.
  Remains(const Label& label, Buffer survey) : label_(label), survey_(std::move(survey)) {}

  const Label& label() const { return label_; }
  bool sealed() const { return survey_ == nullptr; }

  // Whether it tells of a host that has neither left nor had a verdict.
  bool may_have_hosts() const;
  // A host that has written between the two readings of this disk.
  std::optional<std::string> writer_since(const Remains& earlier) const;

  // At least every generation that it shows.
  Generation highest() const;
  bool hides_record(HostId id) const;
  bool hides_every_record() const;
  size_t bad_sectors() const;
  Marks marks() const;

 private:
  const Layout& layout() const { return label_.cluster.layout; }
  HostId ids() const { return sealed() ? 0 : layout().host_ids; }
  SectorView bytes(SectorNo sector) const;
  bool intact(SectorNo sector) const;
  // These are all zero if the sector is bad.
  Record record(HostId id) const;
  Notice notice(HostId id) const;

  Label label_;
  Buffer survey_;
};

// What all the disks that were read show together.
Result<> check_enough(std::span<const Remains> disks);
Generation floor_of(std::span<const Remains> disks);

}  // namespace tenure
