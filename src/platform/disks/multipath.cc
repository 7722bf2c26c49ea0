#include "platform/disks/multipath.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <scsi/scsi.h>
#include <scsi/sg.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>

#include "platform/deputy.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// SCSI's Device Identification page, straight from the array. Empty on failure.
std::string identification_of(const fs::path& path) {
  const FileDescriptor device(
      open(("/dev" / path.filename()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  // Old devices take only one byte for the length.
  std::string page(std::max<size_t>(255, scanned_page_of(path).size()), '\0');
  std::array<uint8_t, 6> command{INQUIRY, 1, 0x83, static_cast<uint8_t>(page.size() >> 8),
                                 static_cast<uint8_t>(page.size())};
  sg_io_hdr request{.interface_id = 'S',
                    .dxfer_direction = SG_DXFER_FROM_DEV,
                    .cmd_len = command.size(),
                    .dxfer_len = static_cast<unsigned>(page.size()),
                    .dxferp = page.data(),
                    .cmdp = command.data()};
  if (!device ||
      call_by_deputy(SYS_ioctl, device.get(), {SG_IO, reinterpret_cast<long>(&request)}) != 0 ||
      (request.info & SG_INFO_OK_MASK) != SG_INFO_OK) {
    return "";
  }
  return page;
}

// libdevmapper would do this, but it is not safe in threads.
void tell(const fs::path& map, const std::string& verb, const fs::path& path) {
  struct Message {
    dm_ioctl header;
    uint64_t sector;
    char text[64];
  } message{.header = {.version = {DM_VERSION_MAJOR},
                       .data_size = sizeof(Message),
                       .data_start = offsetof(Message, sector)}};
  first_line(map / "dm/uuid").copy(message.header.uuid, sizeof message.header.uuid - 1);
  (verb + " " + first_line(path / "dev")).copy(message.text, sizeof message.text - 1);
  const FileDescriptor control(open("/dev/" DM_DIR "/" DM_CONTROL_NODE, O_RDWR | O_CLOEXEC));
  ioctl(control.get(), DM_TARGET_MSG, &message);
}

}  // namespace

Leads Multipath::leads(const fs::path& owner, const fs::path& path) const {
  if (!path.filename().string().starts_with("sd")) return Leads::kUnknown;
  return leads_by_page(owner, path, identification_of(path));
}

void Multipath::fail(const fs::path& map, const fs::path& path) const {
  tell(map, "fail_path", path);
}

void Multipath::reinstate(const fs::path& map, const fs::path& path) const {
  tell(map, "reinstate_path", path);
}

}  // namespace tenure
