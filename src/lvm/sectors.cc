#include "lvm/sectors.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <sstream>
#include <vector>

#include "images/blocking_calls.h"
#include "libvirt/sanlock_api.h"
#include "platform/file_descriptor.h"

namespace tenure::lvm {
namespace {

struct alignas(kBlockBytes) Block {
  std::array<char, kBlockBytes> bytes{};
};

// A slot is four lines of text, which fit in one sector. sanlock itself refuses it.
constexpr std::string_view kFirstLine = "Tenure's LVM slot, version 1";

Outcome<FileDescriptor> open_up_to(const std::string& device, uint64_t end, int flags) {
  if (std::error_code missing; std::filesystem::is_block_file(device, missing)) flags |= O_DIRECT;
  FileDescriptor file(open(device.c_str(), flags | O_CLOEXEC));
  const off_t size = file ? lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0) return tl::make_unexpected(-errno);
  if (end > static_cast<uint64_t>(size)) return tl::make_unexpected(-EMSGSIZE);
  return file;
}

}  // namespace

Outcome<std::string> read_uncached(const std::string& device, uint64_t offset, size_t count) {
  return read_past_cache(device, offset, count).map_error(std::negate());
}

Outcome<> check_slot_exists(const std::string& volume, uint64_t offset) {
  return open_up_to(volume, offset + kBlockBytes, O_RDONLY).map([](auto&&) {});
}

Outcome<Slot> read_slot(const std::string& volume, uint64_t offset) {
  const auto bytes = read_uncached(volume, offset, kBlockBytes);
  if (!bytes) return tl::make_unexpected(bytes.error());
  std::istringstream lines(*bytes);
  std::string first;
  Slot slot;
  for (std::string* line : {&first, &slot.lockspace, &slot.name}) std::getline(lines, *line);
  if (!(lines >> slot.sizes) || first != kFirstLine) return tl::make_unexpected(SANLK_LEADER_MAGIC);
  return slot;
}

Outcome<> write_slot(const std::string& volume, uint64_t offset, const Slot& slot) {
  if (offset % kBlockBytes != 0 || (slot.lockspace + slot.name).find('\n') != std::string::npos)
    return tl::make_unexpected(-EINVAL);
  return write_text(
      volume, offset,
      fmt::format("{}\n{}\n{}\n{}\n", kFirstLine, slot.lockspace, slot.name, slot.sizes));
}

Outcome<> write_text(const std::string& volume, uint64_t offset, const std::string& text) {
  std::vector<Block> blocks(text.size() / kBlockBytes + 1);
  const size_t count = blocks.size() * kBlockBytes;
  const auto file = open_up_to(volume, offset + count, O_WRONLY | O_DSYNC);
  if (!file) return tl::make_unexpected(file.error());
  text.copy(reinterpret_cast<char*>(blocks.data()), text.size());
  if (std::cmp_not_equal(pwrite(file->get(), blocks.data(), count, static_cast<off_t>(offset)),
                         count))
    return tl::make_unexpected(-EIO);
  return {};
}

}  // namespace tenure::lvm
