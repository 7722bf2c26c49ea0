#include "libvirt/superblocks.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <string_view>

#include "libvirt/images.h"

namespace tenure::libvirt {
namespace {

using namespace std::literals;

struct Bytes {
  int offset;
  std::string_view value;
};

// Where GFS2's superblock starts, and OCFS2's for each size of block.
constexpr std::array<Bytes, 5> kClusterSignatures{{{65536, "\x01\x16\x19\x70"},
                                                   {1024, "OCFSV2"},
                                                   {2048, "OCFSV2"},
                                                   {4096, "OCFSV2"},
                                                   {8192, "OCFSV2"}}};

struct Kind {
  Bytes signature;
  Bytes if_alone;
};
constexpr std::array<Kind, 3> kKindsThatSpan{{
    {{0x10040, "_BHRfS_M"}, {0x10088, "\1\0\0\0\0\0\0\0"sv}},          // Btrfs: num_devices
    {{1024 + 0x38, "\x53\xef"}, {1024 + 0xd0, "\0\0\0\0\0\0\0\0"sv}},  // ext: s_journal_uuid
    {{1024, "\x10\x20\xf5\xf2"}, {1024 + 2201, "\0"sv}},               // F2FS: devs[0].path
}};

bool has(const std::string& device, const Bytes& bytes) {
  std::string found(bytes.value.size(), '\0');
  std::ifstream(device).seekg(bytes.offset).read(found.data(), std::ssize(found));
  return found == bytes.value;
}

}  // namespace

bool has_cluster_superblock(const std::string& device) {
  drop_page_cache(device);
  return std::ranges::any_of(kClusterSignatures,
                             [&](const Bytes& bytes) { return has(device, bytes); });
}

bool names_other_devices(const std::string& device) {
  drop_page_cache(device);
  return std::ranges::any_of(kKindsThatSpan, [&](const Kind& kind) {
    return has(device, kind.signature) && !has(device, kind.if_alone);
  });
}

}  // namespace tenure::libvirt
