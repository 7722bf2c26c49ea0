#include "inspect/disk_table.h"

#include <algorithm>

#include "base/words.h"
#include "inspect/parts.h"
#include "inspect/stray_writes.h"
#include "protocol/io/identify.h"
#include "wire/translate.h"

namespace tenure::inspect {
namespace {

bool is_one_of(const Group& group, const DiskCopy& copy) {
  return copy.problem().empty() && copy.label().kind == Label::Kind::kTenure &&
         copy.label().cluster.id == group.cluster.id;
}

size_t hosts_behind(const Group& group, const DiskCopy& copy) {
  size_t behind = 0;
  for (HostId id = 1; id <= group.cluster.layout.open_ids(); ++id)
    behind += group.lacks_renewals(copy, id);
  return behind;
}

Status::Disk as_member(const Group& group, const DiskCopy& copy, size_t listed_as) {
  Status::Disk disk{copy.address(), "ok", "", to_seconds(copy.latency())};
  const size_t place = copy.label().place;
  if (!group.places()[place]) {
    disk.state = "foreign";
    disk.detail = "the cluster has no disk in its place";
  } else if (copy.size() < group.cluster.layout.sectors()) {
    disk.state = "foreign";
    disk.detail = "it is smaller than its format";
  } else if (copy.label().was_copied_to(copy.wwid())) {
    disk.state = "foreign";
    disk.detail = "it " + was_copied(copy.label());
  } else if (copy.label().state == Label::State::kSealed) {
    return {disk.address, "stale", "`tenure maintain` is rewriting it", disk.latency_s};
  } else if (copy.label().copy < group.marks().copies[place]) {
    disk.state = "foreign";
    disk.detail = group.marks().gone(place) ? "it was declared gone" : "it " + was_replaced(place);
  } else if (group.marks().stale(place)) {
    disk.state = "stale";
    disk.detail = "it lost writes or is new, and is catching up";
  } else if (copy.label().state == Label::State::kClosed) {
    disk.detail = "it is closed for maintenance";
  } else if (const size_t behind = hosts_behind(group, copy); behind > 0) {
    disk.state = "degraded";
    disk.detail = fmt::format("it lacks the last renewals of {} of the live hosts", behind);
  } else if (!copy.unreadable().empty()) {
    disk.state = "degraded";
    disk.detail = fmt::format("{} cannot be read", counted(copy.unreadable().size(), "sector"));
  } else if (const auto stray = stray_write(copy.bytes_of(Layout::kSignpost))) {
    disk.detail = "it " + *stray;
  } else if (listed_as != place) {
    disk.detail = fmt::format("it is listed here as disk {}", listed_as);
  }
  list_bad_sectors(copy.bad_sectors(), group.cluster.layout, disk);
  return disk;
}

bool is_open_on_a_majority(const Snapshot& snapshot) {
  return !snapshot.groups.empty() && snapshot.groups.front().are_most([](const DiskCopy& disk) {
    return disk.label().state == Label::State::kOpen;
  });
}

Status::Disk as_stranger(const Snapshot& snapshot, const DiskCopy& copy, size_t place) {
  Identity identity = identify(copy);
  if (identity.kind == "unreachable") return {copy.address(), "unreachable", identity.sentence};
  const Label& label = copy.label();
  if (snapshot.is_outdated(copy) && !snapshot.is_mostly_outdated() &&
      snapshot.groups.front().marks().has_replaced(label.place, label.copy)) {
    identity.sentence = "it " + was_replaced(label.place);
  } else if (snapshot.is_outdated(copy)) {
    identity.sentence = fmt::format("it is from before the last maintenance: run `tenure {}`",
                                    snapshot.is_mostly_outdated()
                                        ? "maintain"
                                        : fmt::format("disk repair {}", copy.label().place));
  } else if (label.is_old() && is_open_on_a_majority(snapshot)) {
    identity.sentence = "it " + missed_upgrade(place);
  }
  const bool empty = copy.label().kind == Label::Kind::kBlank;
  return {copy.address(), empty ? "empty" : "foreign", identity.sentence,
          to_seconds(copy.latency())};
}

}  // namespace

Identity identify(const DiskCopy& copy) {
  if (!copy.problem().empty()) return {"unreachable", copy.problem()};
  const Label& label = copy.label();
  if (label.kind == Label::Kind::kTenure) {
    const uint32_t revision = label.cluster.revision;
    return {"tenure", fmt::format("it is disk {} of cluster {}{}{}", label.place,
                                  cluster_name(label.cluster.origin),
                                  revision > 0 ? fmt::format(", revision {}", revision) : "",
                                  label.state != Label::State::kOpen
                                      ? fmt::format(", {} for maintenance", name_of(label.state))
                                      : "")};
  }
  if (copy.cluster_id()) {
    return {"headless",
            fmt::format("it has sectors of cluster {}, but no header: {}",
                        cluster_name(*copy.cluster_id()),
                        label.kind == Label::Kind::kBlank
                            ? "a format or a repair did not finish, or its start was wiped"
                            : "both copies are damaged")};
  }
  if (label.kind == Label::Kind::kBlank) return {"blank", "not formatted"};
  if (label.is_old()) return {"other_version", fmt::format("it {}", kNeedsUpgrade)};
  if (label.kind == Label::Kind::kOtherVersion)
    return {"other_version", "it has a disk format that this version of Tenure does not know"};
  return {"other_data", "it is not a Tenure disk: it holds other data"};
}

std::vector<Status::Disk> disk_table(const Snapshot& snapshot) {
  const Group* const group = snapshot.groups.empty() ? nullptr : &snapshot.groups.front();
  std::vector<Status::Disk> table(
      std::max<size_t>(snapshot.disks.size(),
                       group != nullptr ? places_up_to_the_last(group->places()) : 0),
      {"", "unreachable", "it is not listed"});
  std::vector<size_t> strangers;
  // A disk that is listed in its own place keeps it from a twin.
  for (const bool in_place : {true, false}) {
    for (size_t number = 0; number < snapshot.disks.size(); ++number) {
      const DiskCopy& copy = snapshot.disks[number];
      const size_t place = copy.label().place;
      if ((place == number) != in_place) continue;
      if (group != nullptr && is_one_of(*group, copy) && place < table.size() &&
          table[place].address.empty()) {
        table[place] = as_member(*group, copy, number);
      } else {
        strangers.push_back(number);
      }
    }
  }
  for (const size_t number : strangers) {
    Status::Disk& gap = table[number].address.empty()
                            ? table[number]
                            : *std::ranges::find(table, "", &Status::Disk::address);
    const size_t place = &gap - table.data();
    gap = as_stranger(snapshot, snapshot.disks[number], place);
    if (group != nullptr && place < kMaxDisks && gap.state == "unreachable" &&
        group->marks().gone(place))
      gap.detail = "it was declared gone";
  }
  const Step step = group != nullptr ? group->step() : Step();
  for (const size_t place : places_in(step.not_voting())) {
    if (place >= table.size()) continue;
    table[place].vote = name_of(step.vote(place));
    table[place].is_kept_out = step.kept_out[place];
  }
  for (size_t place = 0; place < std::min(table.size(), kMaxDisks); ++place) {
    if (!step.has_place(place) && (table[place].address.empty() || table[place].address == kNoDisk))
      table[place] = {.address = std::string(kNoDisk), .state = "absent", .vote = "none"};
  }
  return table;
}

}  // namespace tenure::inspect
