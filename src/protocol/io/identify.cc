#include "protocol/io/identify.h"

namespace tenure {
namespace {

// How long a start waits for the last disk's label, so that a wrong list is refused outright.
constexpr Duration kLabelPatience = 1s;
constexpr std::string_view kLater =
    "has had maintenance that the others lack: run `tenure maintain` again";

// The disks may have grown or shrunk since this host's list was written, and any one can tell.
Step newest_step(const Disks& disks, const Cluster& cluster) {
  Step step = disks.step();
  for (size_t place = 0; place < disks.size(); ++place) {
    const Label& label = disks[place].label();
    if (label.cluster == cluster && label.step.follows(step)) step = label.step;
  }
  return step;
}

DiskSet places_of(const Disks& disks, const Cluster& cluster) {
  const DiskSet places = newest_step(disks, cluster).places;
  return places.any() ? places : disks.all();
}

// A header's word on which disks vote may be out of date, so only its places count here. The
// marks, which a joiner polls on any one disk, put that right.
bool is_majority(const Disks& disks, const Cluster& cluster, DiskSet some) {
  const Step step = newest_step(disks, cluster);
  if (step.places.none()) return disks.is_majority(some);
  return disks.scheduler().defends("a-header-tells-no-vote")
             ? step.is_most(some, cluster.disks)
             : is_majority_of(step.voting(cluster.disks), some);
}

bool is_miscounted(const Disks& disks, const Cluster& cluster) {
  return newest_step(disks, cluster).places.none() && cluster.disks != disks.all().count();
}

std::optional<Cluster> majority_cluster(const Disks& disks) {
  for (size_t place = 0; place < disks.size(); ++place) {
    const Cluster& cluster = disks[place].label().cluster;
    const DiskSet agreeing = disks.where([&](size_t d) {
      const Label& label = disks[d].label();
      return label.kind == Label::Kind::kTenure && label.state == Label::State::kOpen &&
             label.cluster == cluster;
    });
    if (is_majority(disks, cluster, agreeing)) return cluster;
  }
  return std::nullopt;
}

std::optional<Cluster> likeliest_cluster(const Disks& disks) {
  std::optional<Cluster> cluster = majority_cluster(disks);
  if (cluster) return cluster;
  for (size_t place = 0; place < disks.size(); ++place) {
    const Label& label = disks[place].label();
    if (label.kind == Label::Kind::kTenure && (!cluster || label.cluster.follows(*cluster)))
      cluster = label.cluster;
  }
  return cluster;
}

// A minority of blank, damaged, shrunk or outdated disks is no mistake: they may await a repair.
Result<> check_labels(const Disks& disks, const HasMoved& has_moved) {
  const Cluster cluster = likeliest_cluster(disks).value_or(Cluster{});
  const DiskSet unlabelled = disks.blank() | disks.where([&](size_t d) {
    const Label& label = disks[d].label();
    // The LUN that this place has left may have been given to another.
    const bool is_reused = has_moved(d) && label.cluster == cluster && label.place != d;
    return label.kind == Label::Kind::kOtherData || label.is_old() || label.predates(cluster) ||
           disks[d].is_a_copy() || is_reused ||
           (label.cluster == cluster && label.place == d && !is_miscounted(disks, cluster) &&
            disks[d].disk().size() < cluster.layout.sectors());
  });
  for (const size_t place : places_in(places_of(disks, cluster) & disks.all())) {
    const Link& link = disks[place];
    if (unlabelled[place] && !is_majority(disks, cluster, unlabelled)) continue;
    if (const auto why = misfit(disks, place, cluster)) {
      return failure("disk {} ({}) {}", place, link.disk().address(), *why);
    }
  }
  return {};
}

}  // namespace

Result<> check_against_memory(const Label& label, const Cluster& newest, Generation renewed) {
  const Cluster& cluster = label.cluster;
  if (Result<> all = check_all_listed(newest, cluster.disks); !all) return all;
  if (is_newer(newest, cluster)) {
    return failure(
        "the disks have forgotten a maintenance that this host has seen, so generations could "
        "fall: stop every host, and run `tenure maintain` on this one");
  }
  if (label.guests_as_of == 0 || renewed <= label.guests_as_of || renewed >= cluster.floor)
    return {};
  return failure(
      "the disks are from a backup, so lost guests would be started as they were then: stop every "
      "host, run `tenure maintain --forget-lost`, and start the guests yourself");
}

Task<Result<>> identify(Disks& disks, ClusterMemory newest_seen, LastRenewal last_renewal,
                        HasMoved has_moved) {
  Scheduler& scheduler = disks.scheduler();
  Signal& changed = disks.changed();
  const auto read = [&] {
    return disks.where([&](size_t d) { return disks[d].label().kind != Label::Kind::kUnread; });
  };
  const auto likeliest = [&] { return likeliest_cluster(disks).value_or(Cluster{}); };
  const auto unread = [&] { return places_of(disks, likeliest()) & ~read(); };
  const auto has_read_most = [&] {
    disks.link_up(unread());
    return is_majority(disks, likeliest(), read());
  };
  for (;;) {
    co_await changed.until(has_read_most);
    co_await changed.until([&] { return has_read_most() && unread().none(); },
                           scheduler.now() + kLabelPatience);
    if (awaits_maintenance(disks)) {
      scheduler.reached("join: waited for maintenance");
      scheduler.log(LogLevel::kWarning, "waiting: {}", kClosedForMaintenance);
      co_await changed.until([&] { return !awaits_maintenance(disks); });
      // The other disks' labels may be a second old.
      co_await scheduler.sleep(2 * kLabelPatience);
      continue;
    }
    // A host whose list is too short is refused, and must remember all the same.
    for (const size_t place : places_in(disks.all())) {
      const Label& label = disks[place].label();
      if (label.cluster.disks > disks.size()) newest_seen(label.cluster);
    }
    if (auto checked = check_labels(disks, has_moved); !checked) co_return checked;
    if (const auto cluster = majority_cluster(disks)) {
      const Cluster newest = newest_seen(*cluster);
      for (const size_t place : places_in(disks.all())) {
        const Label& label = disks[place].label();
        if (label.cluster != *cluster) continue;
        if (auto known = check_against_memory(label, newest, last_renewal(*cluster)); !known)
          co_return known;
      }
      disks.expect(*cluster, newest_step(disks, *cluster));
      co_return {};
    }
    // Of an even number of voters, half may be the cluster's and half not.
    if (unread().none()) co_await changed.wait();
  }
}

// Hosts that run close such disks at once. While none ran, one with the old list may have joined.
Result<> check_no_smaller_cluster(const Disks& disks) {
  const Cluster& cluster = disks.cluster();
  const DiskSet seats = disks.step().seats(cluster.disks);
  const DiskSet old = disks.where([&](size_t d) {
    const Label& label = disks[d].label();
    return seats[d] && label.predates(cluster) && label.state == Label::State::kOpen &&
           (seats & ~label.seats()).any();
  });
  for (const size_t place : places_in(old)) {
    if (!is_majority_of(disks[place].label().seats(), old)) continue;
    return failure(
        "disk {0} ({1}) is from before disks were added, so a host with the old list may be using "
        "it: stop any such host. Then run `tenure disk repair {0}` on a host that runs, or if none "
        "does, run `tenure maintain` with every disk",
        place, disks[place].disk().address());
  }
  return {};
}

bool awaits_maintenance(const Disks& disks) {
  // No maintenance would let in a host whose list is too short.
  const auto counts_more = [&](size_t d) {
    return disks[d].label().step.places.none() && disks[d].label().cluster.disks > disks.size();
  };
  return !disks.identified() && disks.closed().any() && !majority_cluster(disks) &&
         !disks.is_majority(disks.where(counts_more));
}

Result<> check_revision(const Disks& disks) {
  for (const size_t place : places_in(disks.later()))
    return failure("disk {} ({}) {}", place, disks[place].disk().address(), kLater);
  return {};
}

std::string missed_upgrade(size_t place) {
  return fmt::format("is from before the upgrade: run `tenure disk repair {}`", place);
}

std::string was_replaced(size_t place) {
  return fmt::format(
      "has been replaced, or restored to before a repair: use the address that other hosts have, "
      "and if it is this one, run `tenure disk repair {}`",
      place);
}

std::string was_copied(const Label& label) {
  return fmt::format(
      "is a snapshot or a clone of the LUN {}: map that one. To move to the copy for good, zero it "
      "and run `tenure disk repair {}`, or stop every host and run `tenure maintain`",
      label.wwid, label.place);
}

std::string lacks_identity(const Label& label, std::string_view lun) {
  if (lun.empty()) return std::string(kHasNoWwid);
  return fmt::format(
      "has the WWID {}, but its header names {}, so it may be a snapshot. If it is none, stop "
      "every host and run `tenure maintain` here, with --allow-no-wwid if hosts see different ones",
      lun, label.wwid.empty() ? "none" : label.wwid);
}

std::optional<std::string> misfit(const Disks& disks, size_t place, const Cluster& cluster) {
  const Label& label = disks[place].label();
  switch (label.kind) {
    case Label::Kind::kUnread:
      return std::nullopt;
    case Label::Kind::kBlank:
      return "is not formatted";
    case Label::Kind::kOtherData:
      return "is not a Tenure disk: it holds other data";
    case Label::Kind::kVersion1:
    case Label::Kind::kVersion2:
      if (!disks.identified()) return std::string(kNeedsUpgrade);
      return missed_upgrade(place);
    case Label::Kind::kOtherVersion:
      return "has a disk format that this version of Tenure does not know";
    case Label::Kind::kTenure:
      break;
  }
  if (label.cluster.origin != cluster.origin) return "belongs to another cluster";
  if (label.place == place && disks[place].replaced()) return was_replaced(place);
  if (is_miscounted(disks, cluster) && label.cluster == cluster) {
    const std::string_view remedy =
        cluster.disks < disks.size()
            ? ". If tenure.toml lists fewer, delete this host's note of disks that have moved: "
              "`disks` in its state folder, and the `.disks` file beside the socket"
            : "";
    return fmt::format("belongs to a cluster of {} disks, but {} are listed{}", cluster.disks,
                       disks.size(), remedy);
  }
  if (label.predates(cluster)) {
    return fmt::format("is from before the last maintenance: run `tenure disk repair {}`", place);
  }
  if (label.cluster != cluster) return std::string(kLater);
  if (label.place != place) {
    if (label.place < disks.size() && disks[label.place].label() == label)
      return fmt::format("is disk {} listed twice", label.place);
    return fmt::format("was formatted as disk {}: list each disk once, in that order", label.place);
  }
  if (disks[place].disk().size() < cluster.layout.sectors()) return "is smaller than its format";
  const std::string lun = disks[place].disk().wwid();
  if (label.was_copied_to(lun)) return was_copied(label);
  if (disks[place].lacks_identity()) return lacks_identity(label, lun);
  return std::nullopt;
}

}  // namespace tenure
