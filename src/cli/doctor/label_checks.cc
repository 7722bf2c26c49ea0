#include <algorithm>
#include <cstring>
#include <map>

#include "cli/doctor/doctor.h"
#include "inspect/stray_writes.h"
#include "platform/disks/disk_list.h"
#include "platform/disks/seen_clusters.h"
#include "protocol/io/identify.h"
#include "protocol/io/raw_disk.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/wall_floor.h"

namespace tenure::doctor {
namespace {

Task<Result<Label>> read_label(RawDisk disk) {
  if (auto connected = co_await disk.connect(); !connected)
    co_return tl::make_unexpected(connected.error());
  const Result<Label> label = co_await disk.read_label();
  if (!label || label->kind != Label::Kind::kTenure) co_return label;
  co_return disk.check_size(label->cluster.layout).map([&] { return *label; });
}

size_t disks_of(ClusterId origin, const std::vector<Result<Label>>& labels) {
  return std::ranges::count_if(labels, [&](const Result<Label>& label) {
    return label && label->kind == Label::Kind::kTenure && label->cluster.origin == origin;
  });
}

// Whether maintenance has neither left the disk behind nor stopped halfway on it.
bool is_current(Check& check, const std::string& name, const Label& label,
                const std::vector<Result<Label>>& labels) {
  const auto is_of_most = [&](const Label& one) {
    const size_t alike = std::ranges::count_if(labels, [&](const Result<Label>& other) {
      return other && other->state == Label::State::kOpen && other->cluster == one.cluster;
    });
    return alike >= majority_of(labels.size());
  };
  const auto is_outdated = [&](const Result<Label>& one) {
    return one && std::ranges::any_of(labels, [&](const Result<Label>& other) {
             return other && other->kind == Label::Kind::kTenure &&
                    other->state == Label::State::kOpen && one->predates(other->cluster) &&
                    (other->cluster.follows(one->cluster) || !is_of_most(*one));
           });
  };
  if (is_outdated(label)) {
    const size_t outdated = std::ranges::count_if(labels, is_outdated);
    check.fail(name + " is from before the last maintenance",
               outdated >= majority_of(labels.size())
                   ? "Stop every host, and run: tenure maintain"
                   : fmt::format("Run: tenure disk repair {}", label.place));
    return false;
  }
  if (label.state == Label::State::kOpen) return true;
  check.fail(name + " is closed for maintenance", "Let `tenure maintain` finish, or run it again");
  return false;
}

// Only the other disks know that one has been replaced.
Task<> merge_marks(RawDisk disk, Cluster cluster, Marks& marks) {
  if (!co_await disk.connect()) co_return;
  const SectorNo address = cluster.layout.marks();
  const Result<Buffer> sector = co_await disk.read({address});
  if (sector && is_intact(sector_at(**sector, 0), cluster.id, address))
    marks.merge(decode_marks(sector_at(**sector, 0)));
}

void judge(Check& check, const Disk& disk, size_t place, const std::vector<Result<Label>>& labels,
           const std::map<ClusterId, Marks>& marks) {
  if (!labels[place] && labels[place].error().ends_with(std::strerror(EACCES)))
    return check.warn(labels[place].error(), "Run this as root");
  if (!labels[place])
    return check.fail(labels[place].error(), "Mend the disk, the path to it, or its address");
  const Label& label = *labels[place];
  const std::string name = fmt::format("disk {} ({})", place, disk.address());
  const std::string replace = "Put the right disk at that address, or a blank one";
  if (label.kind == Label::Kind::kBlank) {
    return check.fail(name + " is blank",
                      fmt::format("For a new cluster run `tenure format`, and to replace a lost "
                                  "disk `tenure disk repair {}`",
                                  place));
  }
  if (label.is_old()) {
    const size_t upgraded = std::ranges::count_if(labels, [](const Result<Label>& other) {
      return other && other->kind == Label::Kind::kTenure && other->state == Label::State::kOpen;
    });
    return check.fail(name + " has the disk format of an earlier release",
                      upgraded >= majority_of(labels.size())
                          ? fmt::format("Run: tenure disk repair {}", place)
                          : "Stop every host, and run: tenure maintain");
  }
  if (label.kind == Label::Kind::kOtherVersion) {
    return check.fail(name + " has a format that this version does not know",
                      "Upgrade Tenure on this host");
  }
  if (label.kind != Label::Kind::kTenure) return check.fail(name + " holds other data", replace);
  const auto outvotes = [&](const Result<Label>& other) {
    return other && other->kind == Label::Kind::kTenure &&
           other->cluster.origin != label.cluster.origin &&
           disks_of(other->cluster.origin, labels) >= disks_of(label.cluster.origin, labels);
  };
  if (std::ranges::any_of(labels, outvotes))
    return check.fail(name + " is not of the same cluster as the others", replace);
  const Step& step = marks.at(label.cluster.id).step;
  if (!step.has_place(place))
    return check.warn(name + " has left the cluster", "Unmap it, and list it as \"-\"");
  if (label.place != place || (step.places.none() && label.cluster.disks != labels.size())) {
    return check.fail(
        fmt::format("{} was formatted as disk {} of {}", name, label.place, label.cluster.disks),
        "List each disk once, in the order given to `tenure format`");
  }
  if (label.was_copied_to(disk.wwid())) {
    return check.fail(fmt::format("{} is a snapshot or a clone of the LUN {}", name, label.wwid),
                      "Map that LUN in its place");
  }
  const auto knows_better = [&](const Result<Label>& other) {
    return other && other->kind == Label::Kind::kTenure &&
           (other->cluster == label.cluster || label.predates(other->cluster)) &&
           marks.at(other->cluster.id).has_replaced(place, label.copy);
  };
  if (label.state == Label::State::kOpen && std::ranges::any_of(labels, knows_better)) {
    return check.fail(name + " has been replaced, or restored to before a repair",
                      fmt::format("Give this host the address that the others have. If it is this "
                                  "one, run: tenure disk repair {}",
                                  place));
  }
  if (!is_current(check, name, label, labels)) return;
  if (label.copy < marks.at(label.cluster.id).copies[place]) {
    return check.fail(name + " was declared gone, but it answers",
                      fmt::format("Unmap it, or run: tenure disk repair {}", place));
  }
  if (step.not_voting()[place] && step.moving.none()) {
    return check.warn(name + " does not vote, so it cannot stand in for another",
                      fmt::format("If it is sound, run: tenure disk add {}", place));
  }
  check.ok(fmt::format("{} is in its place in cluster {:016x}, laid out for {}-byte sectors", name,
                       label.cluster.origin, disk.slot_bytes()));
}

void check_wwid(Findings& findings, const Disk& disk, size_t place, const Label& label) {
  Check check(findings, "disk-wwid");
  const std::string name = fmt::format("disk {} ({})", place, disk.address());
  const std::string lun = disk.wwid();
  if (label.was_copied_to(lun)) return;
  if (!lun.empty() && lun == label.wwid)
    return check.ok(fmt::format("{} is the LUN {}", name, lun));
  const std::string summary = name + " cannot be told from a snapshot of it";
  if (label.cluster.allows_no_wwid)
    return check.warn(summary, "Never let a host reach a copy of it, or use a LUN with a WWID");
  check.fail(summary, "It " + lacks_identity(label, lun));
}

// A clock that is behind gives no floor under generations, which matters once two disks fail.
void check_wall_clock(Findings& findings, const Cluster& cluster, WallTime now) {
  constexpr Duration kLeeway = 1min;
  if (now == plausible(now) && now + kLeeway >= cluster.dated) return;
  Check(findings, "wall-clock")
      .warn("this host's date is wrong, or that of the last format or maintenance was",
            "Keep every host's clock right, as with chrony. If it is, run: tenure maintain");
}

void check_memory(Check& check, const std::vector<Result<Label>>& labels, const Cluster& cluster,
                  const SeenClusters& seen) {
  for (const Result<Label>& label : labels) {
    if (!label || label->kind != Label::Kind::kTenure || label->cluster != cluster) continue;
    const Result<> known =
        check_against_memory(*label, seen.newest(cluster), seen.last_renewal(cluster));
    if (!known)
      return check.fail("this host will not join these disks", "That is because " + known.error());
  }
}

Task<> look_for_stray_write(Check& check, RawDisk disk) {
  if (!co_await disk.connect()) co_return;
  const Result<Buffer> signpost = co_await disk.read(Layout::kSignpost);
  if (const auto stray = signpost ? inspect::stray_write(**signpost) : std::nullopt) {
    check.warn(disk.fault("{}", *stray).value(),
               "Find the server that did it, and unmap the LUN from every one that is not a host");
  }
}

}  // namespace

Cluster check_labels(const std::vector<std::string>& disks, const std::string& state_dir,
                     Findings& findings) {
  Check check(findings, "disk-identity");
  EventLoop loop("tenure", LogLevel::kError);
  const Result<DiskList> list =
      DiskList::open(loop, disks, {.read_only = true, .check_writable = true});
  if (!list) {
    check.fail(list.error(), "Set disks in tenure.toml");
    return {};
  }
  const std::vector<Disk*> opened = list->pointers();
  std::vector<Result<Label>> labels;
  labels.reserve(opened.size());
  for (Disk* disk : opened) {
    if (disk->address() == kNoDisk) {
      labels.emplace_back(failure("there is no such disk"));
      continue;
    }
    labels.push_back(loop.complete(read_label({loop.scheduler(), *disk, labels.size()})));
  }
  std::map<ClusterId, Marks> marks;
  Cluster newest;
  for (size_t place = 0; place < opened.size(); ++place) {
    if (!labels[place] || labels[place]->kind != Label::Kind::kTenure) continue;
    const Cluster& cluster = labels[place]->cluster;
    loop.complete(
        merge_marks({loop.scheduler(), *opened[place], place}, cluster, marks[cluster.id]));
    marks[cluster.id].merge({.step = labels[place]->step});
    if (cluster.floor >= newest.floor) newest = cluster;
  }
  for (size_t place = 0; place < opened.size(); ++place) {
    if (disks[place] == kNoDisk) continue;
    judge(check, *opened[place], place, labels, marks);
    if (labels[place] && labels[place]->kind == Label::Kind::kTenure)
      loop.complete(look_for_stray_write(check, {loop.scheduler(), *opened[place], place}));
  }
  for (size_t place = 0; place < opened.size(); ++place) {
    if (labels[place] && labels[place]->kind == Label::Kind::kTenure)
      check_wwid(findings, *opened[place], place, *labels[place]);
  }
  check_memory(check, labels, newest, SeenClusters(state_dir));
  check_wall_clock(findings, newest, loop.wall_time());
  return newest;
}

}  // namespace tenure::doctor
