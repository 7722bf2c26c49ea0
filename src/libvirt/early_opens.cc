#include "libvirt/early_opens.h"

#include "protect/settle.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

using protect::Notes;
using Kind = protect::Permit::Kind;

Result<> for_each_device(const GuestStatus& guest,
                         const std::function<Result<>(const Notes&, const BlockDevice&)>& change) {
  const Notes notes(default_socket_path());
  if (!notes.exist()) return {};
  Result<> all;
  for (const auto* disks : {&guest.disks, &guest.firmware}) {
    for (const GuestStatus::Disk& disk : *disks) {
      const BlockDevice device = disk.path.empty() ? BlockDevice() : locate(disk.path, "/").device;
      if (!device.is_still_there()) continue;
      if (Result<> changed = change(notes, device); all) all = std::move(changed);
    }
  }
  return all;
}

}  // namespace

Result<> let_qemu_open(const GuestStatus& arriving) {
  return for_each_device(arriving, [&](const Notes& notes, const BlockDevice& device) {
    return notes.add({device, Kind::kOpening, arriving.pid}).and_then([&] {
      return protect::open_up(protect::family_of(device.number), notes);
    });
  });
}

Result<> protect_again(const GuestStatus& arriving) {
  return for_each_device(arriving, [&](const Notes& notes, const BlockDevice& device) {
    return notes.add({device, Kind::kWaiting, arriving.pid}).and_then([&] {
      notes.remove({device, Kind::kOpening, arriving.pid});
      return protect::settle(protect::family_of(device.number),
                             notes.rules().value_or(protect::Rules()), notes)
          .map([](bool) {});
    });
  });
}

}  // namespace tenure::libvirt
