#pragma once

// Questions that an operator asks when things are going wrong, so none waits for ever on a daemon
// that is frozen. Each has a connection of its own.

#include <string>
#include <vector>

#include "base/result.h"
#include "cli/guests/guest_report.h"
#include "cli/status/status_facts.h"
#include "config/config.h"
#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure::cli {

// `most_listed` is as in wire::AskStatus.
Expected<Status> ask_status(const std::string& socket, std::vector<std::string> leases,
                            uint32_t most_listed = 0);
// A status with no leases, which is far cheaper than one with all.
Expected<Status> ask_for_hosts(const std::string& socket);
// It waits that many seconds for the answer.
Expected<LostList> ask_for_guests(const std::string& socket, LostQuery::Scope scope, int seconds);
// These two take what ask_for_hosts has just given.
Expected<std::shared_ptr<const LostList>> ask_for_the_fleets_guests(const std::string& socket,
                                                                    const Status& hosts);
Expected<GuestReport> ask_for_guest_report(const Config& config, const Status& hosts);
// These two wait that many seconds for each answer. The first may be a second behind the verdicts,
// but costs little however many are lost: past a few thousand, it gives the most that there can be.
// If that is none, only a list can tell of libvirt guests that have no definition. It makes that
// list if it `insists`, and otherwise on so few hosts that the disks' load stays the same.
Expected<GuestsDown> ask_cheaply_for_guests_down(const std::string& socket, int seconds,
                                                 bool insists);
Expected<GuestsDown> ask_for_guests_down(const std::string& socket, int seconds);
// With the guests, if the daemon that gave that status can tell.
Health ask_health(const std::string& socket, const Status& status);
Expected<std::string> ask_metrics(const std::string& socket);
Expected<wire::EventBatch> ask_for_events(const std::string& socket,
                                          const wire::AskEvents& question);
// Returns once the successor has renewed.
Expected<> ask_to_restart(const std::string& socket);

}  // namespace tenure::cli
