// The faults that only rare seeds draw.

#include "protocol/admin/format.h"
#include "protocol/layout/layout.h"
#include "sim/seed/strikes.h"

namespace tenure::sim {

std::vector<Strikes::Kind> Strikes::rare_kinds(bool forgetting) {
  std::vector<Kind> kinds{{"fail sectors", &Strikes::fail_sectors}};
  if (!forgetting) return kinds;
  kinds.insert(kinds.end(), {{"hide a forgotten grant", &Strikes::hide_a_forgotten_grant},
                             {"two old disks", &Strikes::two_old_disks}});
  return kinds;
}

// One of the regions that the host depends on.
Range Strikes::sectors_of(HostNumber host) {
  const Layout layout = world_.setup().layout();
  Boot* boot = world_.boot(host);
  const HostId any = random_.between(1, layout.host_ids);
  const HostId id = boot != nullptr ? boot->daemon().id().value_or(any) : any;
  return random_.pick<Range>({{layout.record(id)},
                              {layout.record(id)},
                              {layout.area(id), Layout::kAreaSectors},
                              {layout.pulse(id, 0)},
                              {layout.pulse(id, random_.below(Layout::kPulseSlots))},
                              layout.doors(id),
                              {layout.nonce(id)},
                              {layout.notice_page(id)},
                              {layout.marks()},
                              {Layout::kHeaders.first + random_.below(2)},
                              Layout::scratch()});
}

// The errors lose nothing.
void Strikes::fail_sectors(Target target) {
  const Range sectors = sectors_of(target.host);
  const Duration span = length() * random_.pick({1, 1, 3});
  const Disks disks = disks_around(target.disk);
  if (random_.chance(0.5)) return faults_.fail_sectors({target.host}, disks, sectors, span);
  faults_.fail_sectors(hosts_around(target.host), disks, sectors, span, Traffic::kAll);
}

// The host writes to a bare majority, one of which forgets. The rest of it answers the others, but
// not for that host's sectors.
void Strikes::hide_a_forgotten_grant(Target target) {
  const Setup& setup = world_.setup();
  if (setup.disks == 1 || !contents_.idle()) return;
  const Disks order = random_.some(setup.disks, setup.disks);
  const auto middle = order.begin() + setup.minority();
  const Duration age = random_.between(100ms, setup.timers.fence / 2);
  const Duration span = length();
  faults_.cut({target.host}, {order.begin(), middle}, Cut::kLoseRequests, age + span);
  later({}, [=, this, forgetful = *middle] { contents_.old_disk(forgetful, age); });
  later(age, [=, this, forgetful = *middle, witnesses = Disks(middle + 1, order.end())] {
    Hosts rivals = world_.all_hosts();
    std::erase(rivals, target.host);
    faults_.cut({target.host}, {forgetful}, Cut::kLoseRequests, span);
    faults_.fail_sectors(rivals, witnesses, sectors_of(target.host), span, Traffic::kAll);
  });
}

// The host may write to a bare majority that has them both.
void Strikes::two_old_disks(Target target) {
  const Setup& setup = world_.setup();
  if (setup.minority() < 2 || !contents_.idle()) return;
  const Disks order = random_.some(setup.disks, setup.disks);
  const Duration age = random_.between(100ms, setup.timers.fence / 2);
  const Duration gap = random_.up_to(3 * setup.timers.fence / 2);
  if (random_.chance(0.7)) {
    const Layout layout = setup.layout();
    faults_.fail_sectors({target.host}, {order[3], order[4]},
                         random_.chance(0.5) ? layout.table() : sectors_of(target.host),
                         age + gap + length());
  }
  later({}, [=, this] { contents_.two_old_disks(order[0], order[1], age, gap); });
  later(age + random_.up_to(gap), [=, this] {
    faults_.cut(hosts_around(random_.below(world_.setup().hosts)), {order[2]}, any_cut(), length());
  });
}

}  // namespace tenure::sim
