#include "libvirt/comeback/arrivals.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/in_quotes.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/comeback/processors.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const Libvirtd& libvirtd, const std::string& guest) {
  return libvirtd.notes("arrivals") / (guest + ".xml");
}

// Another hook may have changed the XML since. libvirt finds the backing files that it leaves out.
bool has_the_images_of(const GuestStatus& noted, const GuestStatus& guest) {
  const auto image = &GuestStatus::Disk::image;
  const auto is_read = [&](const std::string& path) {
    return std::ranges::count(guest.read_only, path) != 0;
  };
  return noted.uuid == guest.uuid && std::ranges::all_of(noted.read_only, is_read) &&
         std::ranges::equal(noted.disks, guest.disks, {}, image, image) &&
         std::ranges::equal(noted.firmware, guest.firmware, {}, image, image);
}

}  // namespace

// It has the guest's passwords.
Result<> note_arrival(const Libvirtd& libvirtd, const std::string& guest, const std::string& xml) {
  const fs::path note = note_of(libvirtd, guest);
  if (chmod(note.parent_path().c_str(), S_IRWXU) == 0 && std::ofstream(note) << xml << std::flush)
    return {};
  return failure("cannot write {}", in_quotes(note.native()));
}

void forget_arrival(const Libvirtd& libvirtd, const std::string& guest) {
  std::error_code missing;
  fs::remove(note_of(libvirtd, guest), missing);
}

std::optional<Definition> definition_on_arrival(const Libvirtd& libvirtd, const GuestStatus& guest,
                                                const Settings& settings) {
  std::ostringstream noted;
  if (!(noted << std::ifstream(note_of(libvirtd, guest.name)).rdbuf())) return std::nullopt;
  const std::string xml = with_processor_as_asked(libvirtd, guest, noted.str()).definition;
  std::optional<Definition> definition = definition_of(guest, settings, xml).value_or(std::nullopt);
  // A call that begins from now on marks the definition. One that has begun could not.
  Changes changes(libvirtd, guest.name);
  if (!definition || !changes.note_running()) return std::nullopt;
  if (changes.is_any_unended() || !has_the_images_of(read_definition(xml, libvirtd.pools()), guest))
    definition->body.clear();
  return definition;
}

}  // namespace tenure::libvirt
