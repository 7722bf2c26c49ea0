#pragma once

// Linux's bpf() call, and the instructions that the daemon's programs are made of.

#include <linux/bpf.h>
#include <sys/syscall.h>

#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

#include "platform/file_descriptor.h"

namespace tenure::bpf {

// An instruction is one of these, its target, its source, an offset and a constant.
inline constexpr uint8_t kLoad = BPF_LDX | BPF_MEM | BPF_W;
inline constexpr uint8_t kStore = BPF_STX | BPF_MEM | BPF_W;
inline constexpr uint8_t kLoad64 = BPF_LDX | BPF_MEM | BPF_DW;
inline constexpr uint8_t kStore64 = BPF_STX | BPF_MEM | BPF_DW;
inline constexpr uint8_t kPut = BPF_ST | BPF_MEM | BPF_W;
inline constexpr uint8_t kAnd = BPF_ALU64 | BPF_AND;
inline constexpr uint8_t kAdd = BPF_ALU64 | BPF_ADD;
inline constexpr uint8_t kSet = BPF_ALU64 | BPF_MOV;
inline constexpr uint8_t kCopy = kSet | BPF_X;
inline constexpr uint8_t kSkipUnless = BPF_JMP | BPF_JNE;
inline constexpr uint8_t kCall = BPF_JMP | BPF_CALL;
inline constexpr uint8_t kExit = BPF_JMP | BPF_EXIT;

inline uint64_t address_of(const void* object) { return reinterpret_cast<uintptr_t>(object); }

// Linux wants every other byte of the union to be zero.
int call(bpf_cmd command, const auto& fill, bpf_attr* answer = nullptr) {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  fill(request);
  const int result = static_cast<int>(syscall(SYS_bpf, command, &request, sizeof request));
  if (answer != nullptr) *answer = request;
  return result;
}

inline int on_entry(bpf_cmd command, const FileDescriptor& map, const void* key, const void* other,
                    uint64_t flags = 0) {
  return call(command, [&](bpf_attr& request) {
    request.map_fd = map.get();
    request.key = address_of(key);
    request.value = address_of(other);
    request.flags = flags;
  });
}

inline FileDescriptor open_by_id(bpf_cmd command, uint32_t id) {
  return FileDescriptor(call(command, [&](bpf_attr& request) { request.start_id = id; }));
}

template <typename Info>
Info describe(const FileDescriptor& object, Info info = {}) {
  call(BPF_OBJ_GET_INFO_BY_FD, [&](bpf_attr& request) {
    request.info = {static_cast<uint32_t>(object.get()), sizeof info, address_of(&info)};
  });
  return info;
}

// The number by which the running kernel knows each of those types or functions, or 0.
std::vector<uint32_t> kernel_ids_of(const std::vector<std::string_view>& names);

}  // namespace tenure::bpf
