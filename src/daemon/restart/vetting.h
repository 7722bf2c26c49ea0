#pragma once

// Before a restart, the daemon runs the installed program and asks whether it could take over.

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "daemon/restart/kept_routes.h"
#include "platform/disks/open_disk.h"
#include "platform/event_loop.h"
#include "protocol/layout/sector.h"
#include "protocol/vitals.h"

namespace tenure {

// The hidden option that asks a program that, and for nothing else.
inline constexpr std::string_view kVetOption = "--could-succeed";

// What a successor must share with this daemon to carry on for it.
struct Heritage {
  std::string socket;
  std::string watchdog_socket;
  Routes routes;
  bool demands_identities = false;  // See NodeConfig.
  ClusterId cluster = 0;            // 0 until the disks have shown it.
  bool needs_level_2 = false;       // Then release 0.4.1 will not do.
  // The copy of each disk that takes this host's renewals, by place. A successor needs a majority
  // of these, since it cannot tell by reading that a disk fails writes or has been replaced. Empty
  // if the daemon has no such majority itself.
  std::map<size_t, uint32_t> working_copies;
  std::vector<std::string> places;  // See describe_places.

  void take_from(const Vitals& vitals);
};

// What a program's settings say, as far as a vetting judges them.
struct Candidate {
  Heritage heritage;
  std::string host_name;
  std::vector<std::string> disks;
  std::map<std::string, std::string> image_names;
  std::vector<std::string> protected_devices;
  std::vector<std::string> listed_disks;  // Before any move.

  // Whether these are the settings of which a program said `words`.
  bool was_vetted_as(const std::string& words) const;
};

// It blocks. `arguments` start with the program's name. Returns what the program said, which has
// the routes by which it found the disks.
Result<std::string> ask_if_fit(const std::string& program, std::vector<std::string> arguments,
                               const Heritage& heritage);
// `asked` is the value of kVetOption. It writes to no disk.
bool answer_vetting(EventLoop& loop, std::string asked, const Candidate& own);

}  // namespace tenure
