#include "daemon/holders/tracers.h"

#include <fmt/core.h>
#include <linux/btf.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/statfs.h>

#include <thread>

#include "base/time.h"

namespace tenure::tracers {
namespace {

using namespace bpf;

constexpr const char* kPins = "/sys/fs/bpf";

// Closed if it has gone. One that is still being made is waited for.
FileDescriptor open_link(uint32_t id) {
  constexpr int kMostTries = 1000;
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(1ms)) {
    FileDescriptor link = open_by_id(BPF_LINK_GET_FD_BY_ID, id);
    if (link || errno != EAGAIN || tries == kMostTries) return link;
  }
}

}  // namespace

Code joined(std::initializer_list<Code> parts) {
  Code all;
  for (const Code& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

Code finish() { return {{kSet, BPF_REG_0, 0, 0, 0}, {kExit, 0, 0, 0, 0}}; }

Code if_null(uint8_t pointer, const Code& then) {
  return joined({{{kSkipUnless, pointer, 0, static_cast<int16_t>(then.size()), 0}}, then});
}

// Linux wants to be told the types of such a map. They are an int, and an array of those.
FileDescriptor make_storage(bpf_map_type type, size_t bytes) {
  struct [[gnu::packed]] Types {
    btf_header header{BTF_MAGIC, BTF_VERSION, 0, sizeof(btf_header), 0, 40, 40, 1};
    btf_type key{0, BTF_KIND_INT << 24, {sizeof(int)}};
    uint32_t bits = 32;
    btf_type value{0, BTF_KIND_ARRAY << 24, {0}};
    btf_array words;
    char names = 0;
  } const types{.words = {1, 1, static_cast<uint32_t>(bytes / sizeof(int))}};
  const FileDescriptor loaded(call(BPF_BTF_LOAD, [&](bpf_attr& request) {
    request.btf = address_of(&types);
    request.btf_size = sizeof types;
  }));
  if (!loaded) return FileDescriptor();
  return FileDescriptor(call(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = type;
    request.key_size = sizeof(int);
    request.value_size = bytes;
    request.map_flags = BPF_F_NO_PREALLOC;
    request.btf_fd = loaded.get();
    request.btf_key_type_id = 1;
    request.btf_value_type_id = 2;
  }));
}

FileDescriptor load(const Code& code, bpf_attach_type kind, uint32_t hook, std::string_view name) {
  return FileDescriptor(call(BPF_PROG_LOAD, [&](bpf_attr& request) {
    request.prog_type = BPF_PROG_TYPE_TRACING;
    request.expected_attach_type = kind;
    request.attach_btf_id = hook;
    request.insns = address_of(code.data());
    request.insn_cnt = code.size();
    request.license = address_of("");
    name.copy(request.prog_name, name.size());
  }));
}

FileDescriptor attach(const Code& code, uint32_t hook, std::string_view name) {
  const FileDescriptor program = load(code, BPF_TRACE_RAW_TP, hook, name);
  if (!program) return FileDescriptor();
  return FileDescriptor(call(BPF_RAW_TRACEPOINT_OPEN, [&](bpf_attr& request) {
    request.raw_tracepoint.prog_fd = program.get();
  }));
}

Attached find_oldest(std::string_view name) {
  Attached found;
  uint32_t chosen = 0;
  bpf_attr answer;
  for (uint32_t id = 0; call(
                            BPF_LINK_GET_NEXT_ID, [&](bpf_attr& request) { request.start_id = id; },
                            &answer) == 0;) {
    id = answer.next_id;
    FileDescriptor link = open_link(id);
    std::array<uint32_t, 2> maps{};
    const auto program =
        describe(open_by_id(BPF_PROG_GET_FD_BY_ID, describe<bpf_link_info>(link).prog_id),
                 bpf_prog_info{.nr_map_ids = maps.size(), .map_ids = address_of(maps.data())});
    if (program.name != name) continue;
    if (chosen == 0) {
      chosen = maps[0];
      found.maps[0] = open_by_id(BPF_MAP_GET_FD_BY_ID, maps[0]);
      found.maps[1] = open_by_id(BPF_MAP_GET_FD_BY_ID, maps[1]);
    }
    if (maps[0] == chosen) found.links.push_back(std::move(link));
  }
  return found;
}

void pin(std::string_view name, const std::vector<FileDescriptor>& links) {
  if (struct statfs found{}; statfs(kPins, &found) == 0 && found.f_type != BPF_FS_MAGIC)
    mount("bpf", kPins, "bpf", MS_NOSUID | MS_NODEV | MS_NOEXEC, "mode=700");
  for (size_t copy = 0; copy < links.size(); ++copy) {
    const std::string path = fmt::format("{}/{}_{}", kPins, name, copy);
    call(BPF_OBJ_PIN, [&](bpf_attr& request) {
      request.pathname = address_of(path.c_str());
      request.bpf_fd = links[copy].get();
    });
  }
}

}  // namespace tenure::tracers
