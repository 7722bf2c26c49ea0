#include "cli/status/status_view.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/in_quotes.h"
#include "base/lateness.h"
#include "base/words.h"
#include "images/leases.h"

namespace tenure::cli {
namespace {

constexpr size_t kMostNamed = 4;  // Of a lease's readers, or of a disk's bad sectors.

std::string this_host(const Status& status) {
  if (status.state == "outside") return "has not joined, and reads the disks itself";
  std::string text = fmt::format("{}, {}", printable(status.host_name), status.state);
  if (status.host_id) text += fmt::format(", ID {}", *status.host_id);
  if (!status.host_id || !status.renewed_ago_s) return text;
  return text + fmt::format(", renewed {:.1f} s ago, expires in {:.1f} s", *status.renewed_ago_s,
                            expires_in(status, *status.renewed_ago_s));
}

std::string host_counts(const Status& status) {
  const auto in = [&](const char* state) {
    return std::ranges::count(status.hosts, state, &Status::Host::state);
  };
  if (const auto unknown = in("unknown"); unknown > 0)
    return fmt::format("{} unknown, {} dead, {} left", unknown, in("dead"), in("left"));
  const auto late = std::ranges::count_if(
      status.hosts, [&](const Status::Host& host) { return is_late(status, host); });
  return fmt::format("{} live{}, {} dead, {} left", in("live"),
                     late > 0 ? fmt::format(" ({} late)", late) : "", in("dead"), in("left"));
}

std::string lease_counts(const Status& status) {
  if (status.leases_are_left_out) {
    size_t held = 0;
    for (const auto& [id, leases] : leases_by_host(status)) held += leases;
    return fmt::format("about {} held, as the hosts count them", held);
  }
  const auto where = [&](auto test) { return std::ranges::count_if(status.leases, test); };
  const auto offered = where([](const Status::Lease& lease) { return lease.offered; });
  const auto shared = where([](const Status::Lease& lease) { return !lease.readers.empty(); });
  const auto held =
      where([](const Status::Lease& lease) { return lease.holder || !lease.readers.empty(); });
  const auto in = [&](const char* state, const char* lead) {
    const auto count = std::ranges::count(status.leases, state, &Status::Lease::state);
    return count > 0 ? fmt::format(", {}{} {}", lead, count, state) : "";
  };
  return fmt::format("{} held{}{}{}{}{}{}", held,
                     shared > 0 ? fmt::format(", {} of them shared", shared) : "",
                     offered > 0 ? fmt::format(", {} on offer", offered) : "", in("parked", ""),
                     in("ending", ""), in("draining", ""), in("claimed", "and "));
}

// A line, unless every live host has the same.
std::string releases(const Status& status) {
  std::map<std::string, size_t> hosts;
  for (const Status::Host& host : status.hosts) {
    if (host.state == "live" && !host.release.empty()) ++hosts[host.release];
  }
  std::vector<std::string> parts;
  parts.reserve(hosts.size());
  for (const auto& [release, count] : hosts)
    parts.push_back(release + " on " + counted(count, "host"));
  return parts.size() < 2 ? "" : fmt::format("Releases:  {}\n", fmt::join(parts, ", "));
}

std::string summary(const Status& status, const Health& health, const StatusStyle& style) {
  std::string text = fmt::format("Cluster:   {}: {}", health.word, printable(health.why));
  size_t bad = 0;
  for (const Status::Disk& disk : status.disks) bad += disk.bad_sector_count;
  text += bad > 0 ? fmt::format(", with {}\n", counted(bad, "bad sector")) : "\n";
  if (!status.problem.empty() && status.problem != health.why) {
    text += fmt::format("Problem:   {}\n", printable(status.problem));
  }
  text += fmt::format("This host: {}\n", this_host(status));
  if (!status.last_reset.empty())
    text += fmt::format("Last reset: {}\n", printable(status.last_reset));
  for (const std::string& setting : status.unapplied)
    text += fmt::format("Not applied: {}\n", printable(setting));
  if (const auto& timers = status.timers) {
    const auto tenths = [](double seconds) { return std::round(seconds * 10) / 10; };
    text += fmt::format(
        "Timers:    renew {} s, expiry {} s, fence {} s, drain {} s{}\n", timers->renew_s,
        tenths(timers->expiry_s), tenths(timers->fence_s), timers->drain_s,
        timers->ride_out_s > 0 ? fmt::format("; rides out {} s", tenths(timers->ride_out_s)) : "");
  }
  if (!status.problem.empty() || style.named_hosts) return text;
  text += fmt::format("Hosts:     {}, of {} IDs\n", host_counts(status), status.host_ids);
  text += releases(status);
  return style.named_leases ? text : text + fmt::format("Leases:    {}\n", lease_counts(status));
}

// What the operator can do about a disk in that state.
std::string advice(const Status::Disk& disk, size_t number) {
  if (disk.state == "empty") {
    return fmt::format("If disk {0} is this cluster's to use, run: tenure disk repair {0}\n",
                       number);
  }
  if (disk.state == "foreign") {
    // A disk of this cluster's may have the only record of its generations, and says what to run.
    if (disk.detail.find("`tenure ") != std::string::npos) return "";
    return fmt::format("Put the right disk at the address of disk {}.\n", number);
  }
  if (disk.state == "failing") {
    return fmt::format(
        "See whether disk {} is read-only or out of space, and read the kernel's log.\n", number);
  }
  if (disk.state == "unshared") {
    return fmt::format(
        "Check that every host has the same LUN as disk {}, and none a copy of it.\n", number);
  }
  if (disk.bad_sector_count == 0) return "";
  std::vector<std::string> sectors;
  for (const Status::BadSector& bad : disk.bad_sectors) {
    if (sectors.size() < kMostNamed)
      sectors.push_back(fmt::format("{} ({})", bad.sector, bad.part));
  }
  return fmt::format("Disk {} has {}: {}. See: tenure dump --disagree\n", number,
                     counted(disk.bad_sector_count, "bad sector"),
                     some_of(sectors, disk.bad_sector_count));
}

std::string disk_table(const Status& status) {
  std::string text = "\nDISK  STATE          LATENCY  ADDRESS\n";
  std::string footer;
  for (size_t number = 0; number < status.disks.size(); ++number) {
    const Status::Disk& disk = status.disks[number];
    if (!is_present(disk)) continue;
    const bool timed = disk.latency_s && disk.state != "unreachable";
    text += fmt::format("{:<4}  {:<11}  {:>9}  {}{}\n", number, disk.state,
                        timed ? fmt::format("{:.1f} ms", *disk.latency_s * 1000) : "-",
                        printable(disk.address),
                        disk.detail.empty() ? "" : "  " + printable(disk.detail));
    if (!votes(disk)) footer += describe_vote(disk, number) + "\n";
    if (!disk.progress.empty())
      footer += fmt::format("Disk {}: {}\n", number, printable(disk.progress));
    footer += advice(disk, number);
  }
  if (std::ranges::count(status.disks, "empty", &Status::Disk::state) == std::ssize(status.disks))
    footer = "No disk is formatted. For a new cluster, run: tenure format\n";
  return text + footer;
}

// All of them by name, if they fit. Otherwise those that are not just one more live host.
std::vector<const Status::Host*> hosts_to_show(const Status& status, const StatusStyle& style,
                                               const std::map<uint32_t, size_t>& leases) {
  std::vector<const Status::Host*> hosts(status.hosts.size());
  std::ranges::transform(status.hosts, hosts.begin(), [](const auto& host) { return &host; });
  if (hosts.size() <= style.most_rows) {
    std::ranges::sort(hosts, {}, [](const auto* host) { return std::tie(host->name, host->id); });
    return hosts;
  }
  enum Rank { kThis, kHolder, kLate, kLacking, kDead, kCordoned, kOrdinary };
  const auto rank = [&](const Status::Host* host) {
    if (host->id == status.host_id) return kThis;
    if (style.named_leases && leases.contains(host->id)) return kHolder;
    if (is_late(status, *host)) return kLate;
    if (has_id(*host) && !host->lacks.empty()) return kLacking;
    if (host->state == "dead") return kDead;
    return host->cordoned ? kCordoned : kOrdinary;
  };
  std::erase_if(hosts, [&](const Status::Host* host) { return rank(host) == kOrdinary; });
  // The latest of the late, and those that died last.
  std::ranges::sort(hosts, {}, [&](const Status::Host* host) {
    return std::pair(rank(host), host->renewed_ago_s * (rank(host) == kLate ? -1 : 1));
  });
  hosts.resize(std::min(hosts.size(), style.most_rows));
  return hosts;
}

std::string host_row(const Status& status, const Status::Host& host, const std::string& leases) {
  const bool exact = host.id == status.host_id;
  const auto span = [&](double seconds) {
    return exact ? fmt::format("{:.1f} s", seconds) : roughly(seconds);
  };
  const double left = expires_in(status, host);
  const bool live = host.state == "live";
  const std::string renewed = status.ages_are_known ? span(host.renewed_ago_s) + " ago" : "?";
  const std::string expires = !has_id(host) ? "-" : !live ? "?" : left > 0 ? span(left) : "passed";
  const std::string lacks =
      has_id(host) && !host.lacks.empty()
          ? fmt::format("  lacks disk {}", fmt::join(host.lacks, " and disk "))
          : "";
  return fmt::format("{:<4}  {:<7}{:>12}  {:>10}  {:>6}  {:<7}  {}{}{}\n", host.id,
                     live && is_late(status, host) ? "late" : host.state, renewed, expires, leases,
                     host.release.empty() ? "?" : host.release, printable(host.name),
                     host.cordoned ? "  cordoned" : "", lacks);
}

std::string host_table(const Status& status, const StatusStyle& style) {
  if (status.hosts.empty())
    return style.named_hosts && status.problem.empty() ? "\nNo such host.\n" : "";
  std::map<uint32_t, size_t> leases = leases_by_host(status);
  const std::vector<const Status::Host*> hosts = hosts_to_show(status, style, leases);
  std::string text = "\n";
  if (!hosts.empty()) text += "ID    STATE       RENEWED  EXPIRES IN  LEASES  RELEASE  HOST\n";
  for (const Status::Host* host : hosts) {
    text += host_row(status, *host, style.named_leases ? "-" : std::to_string(leases[host->id]));
  }
  if (const size_t hidden = status.hosts.size() - hosts.size(); hidden > 0)
    text += fmt::format("Not shown: {}. See --all and --host.\n", counted(hidden, "host"));
  if (!status.ages_are_known)
    return text + "? is not known: the disks show no time until some host renews.\n";
  const auto is_other = [&](const Status::Host* host) { return host->id != status.host_id; };
  if (std::ranges::none_of(hosts, is_other)) return text;
  return text + "~ is an estimate from the disks. A host keeps its leases until it is dead.\n";
}

std::string names_of(const std::vector<LeaseHolder>& hosts, const StatusStyle& style) {
  const size_t most = hosts.size() <= style.most_rows ? hosts.size() : kMostNamed;
  std::vector<std::string> names;
  for (const LeaseHolder& host : hosts) {
    if (names.size() < most)
      names.push_back(fmt::format("{} (ID {}{})", printable(host.host_name), host.host_id,
                                  host.silent_s > 0 ? ", silent" : ""));
  }
  return some_of(names, hosts.size());
}

std::string holding(const Status::Lease& lease, const StatusStyle& style) {
  std::vector<std::string> parts;
  if (const auto& holder = lease.holder) {
    parts.push_back(fmt::format(
        "{}{}{}{}{}", describe(*holder), describe_process(*holder),
        lease.offered             ? ", on offer"
        : lease.state == "parked" ? ", parked"
                                  : "",
        holder->value.empty() ? describe_image(lease) : ", value " + in_quotes(holder->value),
        describe_silence(*holder)));
  }
  if (!lease.readers.empty()) parts.push_back("shared by " + names_of(lease.readers, style));
  if (!lease.claimants.empty()) parts.push_back("claimed by " + names_of(lease.claimants, style));
  if (!lease.waits_for.empty()) parts.push_back(describe_wait(lease));
  return lease.is_free() ? "free" : fmt::to_string(fmt::join(parts, "; "));
}

// The holders of images' leases. One path may lead two processes to different images, as a link can
// be changed.
class ImageHolders {
 public:
  void add(const Status::Lease& lease) { holders_[use_of(lease)].push_back(*lease.holder); }
  bool has_path_of(const Status::Lease& lease) const { return holders_.contains(use_of(lease)); }

  // Whether its process has that path with a generation above `least`. A process ID is hidden for a
  // moment after a handover.
  bool has_image_of(const Status::Lease& lease, uint64_t least = 0) const {
    const auto is_same = [&, pid = lease.holder->pid](const LeaseHolder& other) {
      return other.generation > least && (other.pid == pid || other.pid == 0 || pid == 0);
    };
    return has_path_of(lease) && std::ranges::any_of(holders_.at(use_of(lease)), is_same);
  }

 private:
  using Use = std::pair<std::string, uint32_t>;  // A path, and its holder's host.
  static Use use_of(const Status::Lease& lease) { return {lease.image, lease.holder->host_id}; }

  std::map<Use, std::vector<LeaseHolder>> holders_;
};

// An image goes by its path, on one row. Its marks, its aliases and libvirt's lease of the path say
// no more.
std::vector<Status::Lease> by_images(std::vector<Status::Lease> leases) {
  const auto is_an_images = [](const Status::Lease& lease) {
    return lease.holder && is_identity(lease.name) && !lease.image.empty();
  };
  ImageHolders all;
  for (const Status::Lease& lease : leases) {
    if (is_an_images(lease) && !lease.name.ends_with(gate_of(""))) all.add(lease);
  }
  ImageHolders shown;
  std::erase_if(leases, [&](const Status::Lease& lease) {
    if (!is_an_images(lease)) return false;
    // An image is taken after its aliases, so its own generation is the highest.
    if (lease.state == "held" &&
        (all.has_image_of(lease, lease.holder->generation) || shown.has_image_of(lease)))
      return true;
    shown.add(lease);
    return false;
  });
  std::erase_if(leases, [&](const Status::Lease& lease) {
    if (is_mark(lease.name)) return lease.state == "shared";
    return !is_identity(lease.name) && !lease.image.empty() && lease.state == "held" &&
           shown.has_path_of(lease);
  });
  for (Status::Lease& lease : leases) {
    if (!lease.image.empty()) lease.name = lease.image;
  }
  return leases;
}

std::string lease_table(const Status& status, const StatusStyle& style) {
  if (status.leases_are_left_out)
    return "\nNot shown: the leases. Name some, or see --all, --host and --guest.\n";
  if (status.leases.empty())
    return style.named_leases && status.problem.empty() ? "\nNo lease matches.\n" : "";
  if (!style.named_leases && status.leases.size() > style.most_rows) {
    return fmt::format("\nNot shown: {}. Name some, or see --all and --host.\n",
                       counted(status.leases.size(), "lease"));
  }
  std::string text = fmt::format("\n{:<24}  HOLDER\n", "LEASE");
  for (const Status::Lease& lease : style.named_leases ? status.leases : by_images(status.leases))
    text += fmt::format("{:<24}  {}\n", printable(lease.name), holding(lease, style));
  return text;
}

}  // namespace

std::string roughly(double seconds) {
  if (seconds < 120) return fmt::format("~{:.0f} s", seconds);
  if (seconds < 2 * 3600) return fmt::format("~{:.0f} min", seconds / 60);
  if (seconds < 48 * 3600) return fmt::format("~{:.0f} h", seconds / 3600);
  return fmt::format("~{:.0f} d", seconds / (24 * 3600));
}

std::string describe(const LeaseHolder& holder, std::string_view generation) {
  const std::string host = fmt::format("{} (ID {})", printable(holder.host_name), holder.host_id);
  return holder.generation == 0 ? host
                                : fmt::format("{}, {} {}", host, generation, holder.generation);
}

std::string describe_process(const LeaseHolder& holder) {
  return holder.pid != 0 ? fmt::format(", process {}", holder.pid) : "";
}

std::string describe_image(const Status::Lease& lease) {
  const ImageLabel label{lease.image != lease.name ? lease.image : "", lease.guest};
  return label.image.empty() && label.guest.empty() ? "" : ", for " + label.describe();
}

std::string describe_silence(const LeaseHolder& holder) {
  if (holder.silent_s == 0) return "";
  return tenure::describe_silence(holder.silent_s, holder.moves_in_s);
}

std::string describe_wait(const Status::Lease& lease) {
  const auto& last = lease.last_holder;
  return fmt::format(
      "{}: waits for {}{}", lease.undrained.empty() ? "ending" : "draining",
      printable(lease.waits_for),
      last ? "; last held by " + describe(*last) + describe_process(*last) + describe_silence(*last)
           : "");
}

std::string status_as_text(const Status& status, const Health& health, const StatusStyle& style) {
  return summary(status, health, style) + disk_table(status) + host_table(status, style) +
         lease_table(status, style);
}

}  // namespace tenure::cli
