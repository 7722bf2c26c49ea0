#include "libvirt/notes.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <fstream>

#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "libvirt/resource.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const Libvirtd& libvirtd, const GuestStatus& guest, const std::string& image) {
  return libvirtd.notes("identities") / automatic_key(guest.name + "/" + image);
}

FileDescriptor lock_coming(const Libvirtd& libvirtd, const std::string& guest) {
  return libvirtd.take_turn("coming/" + guest);
}

}  // namespace

void note_identity(const Libvirtd& libvirtd, const GuestStatus& guest, const std::string& image) {
  const std::vector<std::string> leases = identity_leases(image, libvirtd.settings());
  struct stat file{};
  if (leases.empty() || stat(image.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return;
  std::ofstream(note_of(libvirtd, guest, image))
      << fmt::format("{} {} {}\n", file.st_dev, file.st_ino, fmt::join(leases, " "));
}

std::vector<std::string> leases_of_deleted(const Libvirtd& libvirtd, const GuestStatus& guest,
                                           const std::string& image) {
  const fs::path note = note_of(libvirtd, guest, image);
  dev_t device = 0;
  ino_t inode = 0;
  std::ifstream words(note);
  if (!(words >> device >> inode) || has_open(guest, device, inode)) return {};
  std::vector<std::string> leases;
  for (std::string lease; words >> lease;)
    leases.insert(leases.end(), {lease, mark_of_sharers(lease)});
  std::error_code unseen;
  fs::remove(note, unseen);
  if (fs::exists(image, unseen) || unseen) return {};
  return leases;
}

void note_coming(const Libvirtd& libvirtd, const std::string& guest,
                 const std::vector<std::string>& images) {
  const FileDescriptor lock = lock_coming(libvirtd, guest);
  std::ofstream note(libvirtd.notes("coming") / (guest + ".images"));
  for (const std::string& image : images) note << image << '\0';
}

Coming read_coming(const Libvirtd& libvirtd, const std::string& guest) {
  Coming coming{.lock = lock_coming(libvirtd, guest)};
  std::ifstream note(libvirtd.notes("coming") / (guest + ".images"));
  for (std::string image; std::getline(note, image, '\0');) coming.images.push_back(image);
  return coming;
}

}  // namespace tenure::libvirt
