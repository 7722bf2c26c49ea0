#include "daemon/restart/moves.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "protocol/io/drain_check.h"
#include "protocol/io/raw_disk.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 5s;

struct Place {
  HostId id = 0;
  Stamp pulse;
  uint32_t copy = 0;
  Route route;
};

std::string variable_for(size_t place) { return fmt::format("TENURE_PLACE_{}", place); }

std::string former_variable_for(size_t place) { return variable_for(place) + "_BEFORE"; }

bool undoes_the_last_move(size_t place, const Route& route) {
  const char* const former = std::getenv(former_variable_for(place).c_str());
  return former != nullptr && fmt::to_string(fmt::join(route, "\t")) == former;
}

// A daemon that has renewed nothing there gives pulse 0.
Place described(size_t place) {
  const char* const text = std::getenv(variable_for(place).c_str());
  std::istringstream fields(text != nullptr ? text : "");
  Place old;
  fields >> old.id >> old.pulse.epoch >> old.pulse.version >> old.copy;
  fields.ignore();
  for (std::string target; std::getline(fields, target, '\t');) old.route.push_back(target);
  return old;
}

Task<Result<bool>> has_pulse(RawDisk& disk, const Cluster& cluster, HostId id, Stamp pulse) {
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo address = cluster.layout.pulse(id, slot);
    const Result<Buffer> read = co_await disk.read({address});
    if (!read) co_return tl::unexpected(read.error());
    const SectorView sector = sector_at(**read, 0);
    if (is_intact(sector, cluster.id, address) && stamp_of(sector) >= pulse) co_return true;
  }
  co_return false;
}

Task<Result<bool>> shows(RawDisk& disk, Extent probe) {
  const Result<Buffer> read = co_await disk.read({probe.first});
  co_return read.map([&](const Buffer& found) { return *found == *probe.data; });
}

// Any host may write a probe at any time.
Task<Result<bool>> are_one_disk(Scheduler& scheduler, RawDisk& before, RawDisk& moved) {
  for (;;) {
    const Extent probe = make_probes(scheduler, Layout::scratch(), 1).front();
    const Result<> written = co_await before.write(probe);
    if (!written) co_return tl::unexpected(written.error());
    const Result<bool> arrived = co_await shows(moved, probe);
    if (!arrived || *arrived) co_return arrived;
    // A drain check may have overwritten it.
    const Result<bool> stands = co_await shows(before, probe);
    if (!stands || *stands) co_return stands.map([](bool) { return false; });
  }
}

// Whether hosts would take the disk at the new address for the old one, which it is not.
Task<Result<bool>> is_a_copy(EventLoop& loop, Disks& disks, size_t place, Place old,
                             bool goes_back) {
  Link& link = disks[place];
  co_await disks.changed().until([&] { return link.label().kind != Label::Kind::kUnread; });
  const Label label = link.label();
  if (label.cluster != disks.cluster() || label.place != place || label.copy != old.copy ||
      link.is_a_copy())
    co_return false;

  RawDisk moved(disks.scheduler(), link.disk(), place);
  if (const Result<> up = co_await moved.connect(); !up) co_return tl::unexpected(up.error());
  if (!label.wwid.empty() && label.wwid == moved.wwid()) co_return false;
  const Result<bool> is_current = co_await has_pulse(moved, label.cluster, old.id, old.pulse);
  if (!is_current || !*is_current) co_return is_current.map(std::logical_not());

  // A host that goes back to where its last renewal is needs no word from an address that has gone.
  const auto without_old_address = [goes_back](const std::string& why) {
    return goes_back ? Result<bool>(false) : tl::unexpected(why);
  };
  const auto opened = open_disk(loop, old.route.at(0), old.route, {});
  if (!opened) co_return without_old_address(opened.error());
  RawDisk before(disks.scheduler(), **opened, place);
  if (const Result<> up = co_await before.connect(); !up) co_return without_old_address(up.error());
  const Result<Label> there = co_await before.read_label();
  // The host is being led back from a wrong disk, which must take no probe.
  if (!there || *there != label) co_return there.map([](const Label&) { return false; });
  co_return (co_await are_one_disk(disks.scheduler(), before, moved)).map(std::logical_not());
}

}  // namespace

std::vector<std::string> describe_places(const Vitals& vitals, const Routes& routes) {
  std::vector<std::string> variables;
  for (size_t place = 0; place < std::min(vitals.disks.size(), routes.targets.size()); ++place) {
    const Vitals::Disk& disk = vitals.disks[place];
    variables.push_back(fmt::format("{}={} {} {} {} {}", variable_for(place), vitals.id,
                                    vitals.epoch, disk.pulse, disk.pulse_copy,
                                    fmt::join(routes.targets.at(place), "\t")));
    variables.push_back(
        fmt::format("{}={}", former_variable_for(place), fmt::join(routes.former.at(place), "\t")));
  }
  return variables;
}

Task<Result<>> check_moves(EventLoop& loop, Disks& disks, std::vector<Route> routes) {
  const Time deadline = disks.scheduler().now() + kPatience;
  for (size_t place = 0; place < std::min(disks.size(), routes.size()); ++place) {
    const Place old = described(place);
    const bool has_moved = std::ranges::find_first_of(old.route, routes[place]) == old.route.end();
    if (!has_moved || old.pulse.count() == 0 || !disks.all()[place]) continue;
    const auto answer = co_await with_deadline(
        disks.scheduler(), deadline,
        is_a_copy(loop, disks, place, old, undoes_the_last_move(place, routes[place])));
    const Result<bool> copied = answer.value_or(failure("no answer came"));
    if (copied && !*copied) continue;
    // Which of two disks the other hosts use is not known here.
    if (copied) {
      co_return failure(
          "disk {0} ({1}) lacks a write that went to its old address, so it is a copy, or that is. "
          "If other hosts use the new address, stop tenured and start it again. Only if none does, "
          "see \"Replace an array\" in the runbook",
          place, disks[place].disk().address());
    }
    co_return failure(
        "disk {} ({}) may be a copy, as it cannot be compared with its old address: {}. Reload "
        "while "
        "both addresses work. Or, if other hosts use the new one, stop tenured and start it again",
        place, disks[place].disk().address(), copied.error());
  }
  co_return {};
}

}  // namespace tenure
