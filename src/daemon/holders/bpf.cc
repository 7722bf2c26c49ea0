#include "daemon/holders/bpf.h"

#include <linux/btf.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <string>

namespace tenure::bpf {
namespace {

template <typename Plain>
bool read_into(std::istream& file, Plain& object) {
  return file.read(reinterpret_cast<char*>(&object), sizeof object).good();
}

// Unset for a kind that is newer than this code.
std::optional<size_t> bytes_after(const btf_type& type) {
  const size_t count = BTF_INFO_VLEN(type.info);
  switch (BTF_INFO_KIND(type.info)) {
    case BTF_KIND_INT:
    case BTF_KIND_VAR:
    case BTF_KIND_DECL_TAG:
      return 4;
    case BTF_KIND_ARRAY:
      return 12;
    case BTF_KIND_ENUM:
    case BTF_KIND_FUNC_PROTO:
      return 8 * count;
    case BTF_KIND_STRUCT:
    case BTF_KIND_UNION:
    case BTF_KIND_DATASEC:
    case BTF_KIND_ENUM64:
      return 12 * count;
    default:
      return BTF_INFO_KIND(type.info) < BTF_KIND_ENUM64 ? std::optional<size_t>(0) : std::nullopt;
  }
}

}  // namespace

// The file has megabytes, and the daemon's memory is locked, so it is read as a stream.
std::vector<uint32_t> kernel_ids_of(const std::vector<std::string_view>& names) {
  std::vector<uint32_t> ids(names.size());
  std::ifstream file("/sys/kernel/btf/vmlinux");
  btf_header header{};
  if (!read_into(file, header)) return ids;

  std::map<size_t, size_t> wanted;  // Places in `names`, by offset in the file's strings.
  file.seekg(header.hdr_len + header.str_off);
  std::string name;
  for (size_t offset = 0; offset < header.str_len && std::getline(file, name, '\0');
       offset += name.size() + 1) {
    if (const auto found = std::ranges::find(names, name); found != names.end())
      wanted[offset] = found - names.begin();
  }

  file.seekg(header.hdr_len + header.type_off);
  btf_type type{};
  for (uint32_t id = 1, offset = 0; offset < header.type_len && read_into(file, type); ++id) {
    const uint32_t kind = BTF_INFO_KIND(type.info);
    if ((kind == BTF_KIND_TYPEDEF || kind == BTF_KIND_FUNC) && wanted.contains(type.name_off))
      ids[wanted[type.name_off]] = id;
    const std::optional<size_t> rest = bytes_after(type);
    if (!rest) break;
    file.ignore(static_cast<std::streamsize>(*rest));
    offset += sizeof type + *rest;
  }
  return ids;
}

}  // namespace tenure::bpf
