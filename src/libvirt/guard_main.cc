// Takes the leases for a call that libvirtd is about to make: see preload.cc.
//
// Its input is the call's XML or file name, and a zero byte. It answers with a zero byte if the
// call may go ahead, and otherwise with the reason. Another zero byte then says that the call has
// returned.

#include <algorithm>
#include <functional>
#include <iostream>
#include <regex>

#include "libvirt/arrays.h"
#include "libvirt/backing.h"
#include "libvirt/caches.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/patience.h"
#include "libvirt/resource.h"
#include "libvirt/rewrites.h"
#include "libvirt/saved_guests.h"
#include "libvirt/storage.h"

namespace tenure::libvirt {
namespace {

// False if libvirtd ended in the middle of the call.
bool let_it_run() {
  std::cout << '\0' << std::flush;
  return std::cin.get() == '\0';
}

// In the pools that QEMU reaches by itself, a volume's path is not a file's.
std::string image_of_volume(const std::string& path) {
  std::smatch found;
  if (path.starts_with('/')) return path;
  if (std::regex_match(path, found, std::regex(R"(ip-.*?-iscsi-(.+)-lun-(\d+))")))
    return "iscsi://" + found.str(1) + "/" + found.str(2);
  if (std::regex_match(path, found, std::regex(R"((\w+)[^/]*://[^/]*/([^?]+).*)")))
    return found.str(1) + "://" + found.str(2);
  return "rbd://" + path;
}

Result<> guard_volume(const std::string& path) {
  return hold_for_rewrite(image_of_volume(path)).map([] { let_it_run(); });
}

Result<> follow_save(const std::string& guest, const std::string& file) {
  const auto began = std::filesystem::file_time_type::clock::now();
  return let_it_run() ? note_save_file(Libvirtd(), guest, file, began) : Result<>();
}

bool lists(const std::vector<LeaseRequest>& leases, const std::string& name) {
  return std::ranges::count(leases, name, &LeaseRequest::name) != 0;
}

GuestStatus with_backing_files(Device device) {
  for (const std::string& base : backing_files_of(device.overlay)) {
    device.alone.read_only.push_back(base);
    device.alone.cached.push_back(base);
  }
  return std::move(device.alone);
}

// Leaves out the images that the guest writes already, and those that libvirt has yet to make.
GuestStatus what_is_new(const GuestStatus& guest, GuestStatus device) {
  std::erase_if(device.disks, [&](const GuestStatus::Disk& disk) {
    std::error_code missing;
    return (!disk.path.empty() && !std::filesystem::exists(disk.path, missing)) ||
           std::ranges::count(guest.disks, disk.image(), &GuestStatus::Disk::image) != 0;
  });
  device.uuid = guest.uuid;
  device.leases = guest.leases;
  return device;
}

// The driver asks for a writer's automatic lease, and the library adds the rest if it finds the
// path.
bool comes_with_the_driver(const GuestStatus& guest, const GuestStatus& device,
                           const Settings& settings, const LeaseRequest& lease) {
  if (lease.image.empty()) return true;
  if (!settings.automatic || is_address(lease.image) || only_reads(device, lease)) return false;
  return is_automatic(lease.name) || !search_for_image(guest, automatic_lease(lease.image)).empty();
}

// What the call has not left in the status is given up: the leases of a plug that failed, and the
// shares of a medium that has gone.
void release_unplugged(const Libvirtd& libvirtd, const GuestStatus& guest,
                       std::vector<LeaseRequest> taken) {
  std::ranges::copy_if(leases_of(guest, libvirtd.settings()).value_or(std::vector<LeaseRequest>()),
                       std::back_inserter(taken), std::bind_front(only_reads, guest));
  const std::optional<GuestStatus> now = libvirtd.status_of(guest.pid);
  const auto needed = now ? leases_of(*now, libvirtd.settings()) : failure("it has gone");
  if (!needed) return;
  std::vector<std::string> names;
  for (const LeaseRequest& lease : taken) {
    if (!lists(*needed, lease.name) && std::ranges::count(now->images, lease.image) == 0)
      names.push_back(lease.name);
  }
  if (!names.empty()) (void)Proxy(guest.pid).release(names);
}

Result<std::vector<LeaseRequest>> take_for(const GuestStatus& guest, const GuestStatus& device,
                                           const Settings& settings) {
  if (device.images.empty()) return {};
  const Proxy proxy(guest.pid);
  await_daemon(guest);
  const auto holdings = proxy.list();
  if (!holdings) return failure("{}", sentence_for(holdings.error()));
  auto leases = lacking_leases(device, settings, *holdings);
  if (!leases) return failure("{}", sentence_for(leases.error()));
  std::erase_if(*leases, std::bind_front(comes_with_the_driver, guest, device, settings));
  if (leases->empty()) return {};
  // An unplug may still be releasing one, and a second release waits for the first.
  std::vector<std::string> unlisted;
  for (const LeaseRequest& lease : *leases) {
    if (std::ranges::count(*holdings, lease.name, &Holding::name) == 0)
      unlisted.push_back(lease.name);
  }
  (void)proxy.release(unlisted);
  return patiently([&] { return hold_through_gates(*leases, proxy, kWaitForStart); })
      .map([&] { return *leases; })
      .map_error(sentence_for);
}

Result<> guard_plug(const std::string& name, const std::string& xml) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!settings.locking || !guest) {
    let_it_run();
    return {};
  }
  const GuestStatus device =
      what_is_new(*guest, with_backing_files(read_device(xml, libvirtd.pools())));
  return check_caches(device, settings)
      .and_then([&] { return check_drained(device, settings); })
      .and_then([&] { return take_for(*guest, device, settings); })
      .map([&](const std::vector<LeaseRequest>& taken) {
        std::ranges::for_each(device.cached, drop_page_cache);
        if (let_it_run()) release_unplugged(libvirtd, *guest, taken);
      });
}

}  // namespace
}  // namespace tenure::libvirt

int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  const std::string_view kind = argc == 3 ? argv[1] : "";
  if (kind != "volume" && kind != "plug" && kind != "save") {
    std::cerr << "Usage: tenure-libvirt-guard volume PATH | plug GUEST | save GUEST\n"
                 "Only libvirtd runs this.\n";
    return 2;
  }
  std::string text;
  std::getline(std::cin, text, '\0');
  const tenure::Result<> done = kind == "volume" ? guard_volume(argv[2])
                                : kind == "plug" ? guard_plug(argv[2], text)
                                                 : follow_save(argv[2], text);
  if (!done) std::cout << done.error();
  return done ? 0 : 1;
}
