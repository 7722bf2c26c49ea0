#pragma once

// A running guest's definition lies on the disks with its own lease, so that another host can start
// it if this one dies: see tenure/lost.h.
//
// A stale one would boot an old image. So it is marked as changing before any call that may change
// the guest's disks, and is published again only once libvirt has finished with them.

#include <optional>
#include <string>

#include "libvirt/comeback/changes.h"
#include "tenure/lost.h"

namespace tenure::libvirt {

inline constexpr std::string_view kCannotComeBack = "will not be restarted if this host dies";

// Whether somebody has suspended the guest, and its offer has yet to open.
bool cannot_open_offer(const GuestStatus& guest);
// The same, but also true if the daemon cannot tell.
bool may_lack_offer(const GuestStatus& guest);

// From its XML. Unset if the guest is not to be restarted.
Result<std::optional<Definition>> definition_of(const GuestStatus& guest, const Settings& settings,
                                                std::string xml);

// A running guest keeps its leases and its definition when the lock manager is turned off.
bool may_have_definition(const Libvirtd& libvirtd, const std::string& guest);

// Whether a running guest asks to be restarted, or why it can have no definition.
Result<bool> is_to_come_back(const Libvirtd& libvirtd, const GuestStatus& guest);

// A guest can eject a disk with no call to libvirt. Its definition must then be published again.
bool has_lost_a_disk(const Libvirtd& libvirtd, const std::string& guest);

// It waits for the guest to settle, which can take as long as a block job, and for the daemons.
// It does nothing if another change begins meanwhile, whose end will publish.
Result<> publish_definition(const Libvirtd& libvirtd, const std::string& guest);

// Call it within a change. It returns once the mark is durable, or the disks have no definition.
Result<> mark_as_changing(const Libvirtd& libvirtd, Changes& changes, const std::string& guest);

// For libvirt's hooks. The second returns once a guest that was stopped on purpose cannot come
// back, or after a few seconds if the disks do not answer.
Result<> note_start(const Libvirtd& libvirtd, const GuestStatus& guest);
Result<> note_end(const Libvirtd& libvirtd, const std::string& guest,
                  const std::string& definition);
// The same, for a guest that has stopped running without libvirtd or the daemon knowing.
Result<> note_power_off(const Libvirtd& libvirtd, const std::string& guest);

// A libvirtd that hung may carry out tenure-ha's start after the guest has run elsewhere, and been
// changed or stopped. While the rescue is open, no other host can have had it.
Result<> check_rescue_is_open(const GuestStatus& guest);
// A snapshot can keep the <rescue> of a guest that had just come back. Its revert is no late start.
void note_revert(const GuestStatus& then);

// For a start that has its leases. If the guest was lost, this host's definition of it may be from
// before a snapshot or a copy on another host. Nothing tells an operator from a boot script.
Result<> check_not_older_than_lost(const Libvirtd& libvirtd, const GuestStatus& guest);

// Before a start. If that is a rescue, no QEMU has the overlays of the guest's <transient/> disks
// any more, and libvirt would not start it while they are there.
void remove_lost_overlays(const Libvirtd& libvirtd, const std::string& definition);

}  // namespace tenure::libvirt
