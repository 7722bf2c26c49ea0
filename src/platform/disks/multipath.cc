#include "platform/disks/multipath.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <linux/dm-ioctl.h>
#include <scsi/scsi.h>
#include <scsi/sg.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>

#include "platform/deputy.h"
#include "platform/disks/block_paths.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// SCSI's Device Identification page, in hexadecimal and straight from the array. Empty on failure.
std::string identification_of(const fs::path& path) {
  const FileDescriptor device(
      open(("/dev" / path.filename()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  std::array<uint8_t, 255> page{};
  std::array<uint8_t, 6> command{INQUIRY, 1, 0x83, 0, page.size(), 0};
  sg_io_hdr request{.interface_id = 'S',
                    .dxfer_direction = SG_DXFER_FROM_DEV,
                    .cmd_len = command.size(),
                    .dxfer_len = page.size(),
                    .dxferp = page.data(),
                    .cmdp = command.data()};
  if (!device ||
      call_by_deputy(SYS_ioctl, device.get(), {SG_IO, reinterpret_cast<long>(&request)}) != 0 ||
      (request.info & SG_INFO_OK_MASK) != SG_INFO_OK) {
    return "";
  }
  return fmt::format("{:02x}", fmt::join(page, ""));
}

// multipath puts a digit before it, for the kind of identifier, and Linux a word and a dot.
std::string identifier_of(const fs::path& owner) {
  if (is_multipath(owner)) return wwid_of(owner).erase(0, 1);
  const std::string wwid = first_line(owner / "device/wwid");
  return wwid.substr(wwid.find('.') + 1);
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
  const std::string identifier = identifier_of(owner);
  if (identifier.size() < 16 || !path.filename().string().starts_with("sd")) return Leads::kUnknown;
  const std::string page = identification_of(path);
  if (page.empty()) return Leads::kUnknown;
  return page.find(identifier) != std::string::npos ? Leads::kToItsLun : Leads::kElsewhere;
}

void Multipath::fail(const fs::path& map, const fs::path& path) const {
  tell(map, "fail_path", path);
}

void Multipath::reinstate(const fs::path& map, const fs::path& path) const {
  tell(map, "reinstate_path", path);
}

}  // namespace tenure
