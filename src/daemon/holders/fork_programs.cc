#include "daemon/holders/fork_programs.h"

#include <linux/btf.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/statfs.h>

#include <cstddef>
#include <thread>

#include "base/time.h"
#include "daemon/holders/bpf.h"

namespace tenure::fork_programs {
namespace {

using namespace bpf;
using Code = std::vector<bpf_insn>;

constexpr std::string_view kName = "tenure_forks";
constexpr const char* kPins = "/sys/fs/bpf";
constexpr uint32_t kOnlyKey = 0;
// Linux skips a program while a preempted task is inside it on the same CPU. Any one copy will do.
constexpr size_t kCopies = 3;

auto refusal() { return failure("cannot use BPF: {}", std::strerror(errno)); }

Code joined(std::initializer_list<Code> parts) {
  Code all;
  for (const Code& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

Code finish() { return {{kSet, BPF_REG_0, 0, 0, 0}, {kExit, 0, 0, 0, 0}}; }

Code if_null(uint8_t pointer, const Code& then) {
  return joined({{{kSkipUnless, pointer, 0, static_cast<int16_t>(then.size()), 0}}, then});
}

// target = &array[0]
Code find_only_value(uint8_t target, const FileDescriptor& array) {
  return joined({{{kPut, BPF_REG_10, 0, -4, kOnlyKey},
                  {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, array.get()},
                  {},
                  {kCopy, BPF_REG_2, BPF_REG_10, 0, 0},
                  {kAdd, BPF_REG_2, 0, 0, -4},
                  {kCall, 0, 0, 0, BPF_FUNC_map_lookup_elem},
                  {kCopy, target, BPF_REG_0, 0, 0}},
                 if_null(target, finish())});
}

// task = &entries[task]; if (there is no memory for that) { facts.lost_at_ns = now; return; }
Code find_entry(uint8_t task, const Shared& shared) {
  const Code note_loss = joined({find_only_value(task, shared.facts),
                                 {{kCall, 0, 0, 0, BPF_FUNC_ktime_get_boot_ns},
                                  {kStore64, task, BPF_REG_0, offsetof(Facts, lost_at_ns), 0}},
                                 finish()});
  return joined({{{BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, shared.entries.get()},
                  {},
                  {kCopy, BPF_REG_2, task, 0, 0},
                  {kSet, BPF_REG_3, 0, 0, 0},
                  {kSet, BPF_REG_4, 0, 0, BPF_LOCAL_STORAGE_GET_F_CREATE},
                  {kCall, 0, 0, 0, BPF_FUNC_task_storage_get},
                  {kCopy, task, BPF_REG_0, 0, 0}},
                 if_null(task, note_loss)});
}

// Words that are 0 are left out, so that this undoes nothing that is written meanwhile.
Code copy_words(uint8_t target, uint8_t source, int16_t bytes) {
  Code code;
  for (int16_t offset = 0; offset < bytes; offset += 8) {
    code.push_back({kLoad64, BPF_REG_0, source, offset, 0});
    code.push_back({BPF_JMP | BPF_JEQ, BPF_REG_0, 0, 1, 0});
    code.push_back({kStore64, target, BPF_REG_0, offset, 0});
  }
  return code;
}

// Neither program looks inside a task, which Linux allows only under the GPL.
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

// It runs before the child does. Returns its link.
FileDescriptor attach_to_forks(const Shared& shared, uint32_t hook) {
  constexpr uint8_t kParent = BPF_REG_6;
  constexpr uint8_t kChild = BPF_REG_7;
  const Code code =
      joined({{{kLoad64, kParent, BPF_REG_1, 0, 0}, {kLoad64, kChild, BPF_REG_1, 8, 0}},
              find_entry(kParent, shared),
              {{kPut, kParent, 0, offsetof(Entry, has_forked), 1}},
              find_entry(kChild, shared),
              copy_words(kChild, kParent, sizeof(Entry::tags)),
              finish()});
  const FileDescriptor program = load(code, BPF_TRACE_RAW_TP, hook, kName);
  if (!program) return FileDescriptor();
  return FileDescriptor(call(BPF_RAW_TRACEPOINT_OPEN, [&](bpf_attr& request) {
    request.raw_tracepoint.prog_fd = program.get();
  }));
}

FileDescriptor make_array_of_one(size_t bytes) {
  return FileDescriptor(call(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_ARRAY;
    request.key_size = sizeof kOnlyKey;
    request.value_size = bytes;
    request.max_entries = 1;
  }));
}

// Linux wants to be told the types of such a map. They are an int, and an array of those.
FileDescriptor make_entries() {
  struct [[gnu::packed]] Types {
    btf_header header{BTF_MAGIC, BTF_VERSION, 0, sizeof(btf_header), 0, 40, 40, 1};
    btf_type key{0, BTF_KIND_INT << 24, {sizeof(int)}};
    uint32_t bits = 32;
    btf_type value{0, BTF_KIND_ARRAY << 24, {0}};
    btf_array words{1, 1, sizeof(Entry) / sizeof(int)};
    char names = 0;
  } const types;
  const FileDescriptor loaded(call(BPF_BTF_LOAD, [&](bpf_attr& request) {
    request.btf = address_of(&types);
    request.btf_size = sizeof types;
  }));
  if (!loaded) return FileDescriptor();
  return FileDescriptor(call(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_TASK_STORAGE;
    request.key_size = sizeof(int);
    request.value_size = sizeof(Entry);
    request.map_flags = BPF_F_NO_PREALLOC;
    request.btf_fd = loaded.get();
    request.btf_key_type_id = 1;
    request.btf_value_type_id = 2;
  }));
}

// Closed if it has gone. One that is still being made is waited for.
FileDescriptor open_link(uint32_t id) {
  constexpr int kMostTries = 1000;
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(1ms)) {
    FileDescriptor link = open_by_id(BPF_LINK_GET_FD_BY_ID, id);
    if (link || errno != EAGAIN || tries == kMostTries) return link;
  }
}

// It has no links if there is none. A pin would not show in every mount namespace.
Shared find_oldest() {
  Shared shared;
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
    if (program.name != kName) continue;
    if (chosen == 0) {
      chosen = maps[0];
      shared.entries = open_by_id(BPF_MAP_GET_FD_BY_ID, maps[0]);
      shared.facts = open_by_id(BPF_MAP_GET_FD_BY_ID, maps[1]);
    }
    if (maps[0] == chosen) shared.links.push_back(std::move(link));
  }
  return shared;
}

// Of daemons that do this at once, all keep the one that was attached first.
Result<Shared> start() {
  Shared own;
  own.facts = make_array_of_one(sizeof(Facts));
  own.entries = make_entries();
  if (!own.entries) return refusal();
  const auto hooks = kernel_ids_of({"btf_trace_sched_process_fork", "bpf_iter_task"});
  if (hooks[0] == 0) return failure("/sys/kernel/btf/vmlinux shows no hook for forks");
  const Facts facts{.task_iterator = hooks[1]};
  if (on_entry(BPF_MAP_UPDATE_ELEM, own.facts, &kOnlyKey, &facts) != 0) return refusal();
  Shared oldest = find_oldest();
  if (!oldest.links.empty()) return oldest;
  while (own.links.size() < kCopies) {
    if (!own.links.emplace_back(attach_to_forks(own, hooks[0]))) return refusal();
  }
  oldest = find_oldest();
  return oldest.links.empty() ? Result<Shared>(refusal()) : std::move(oldest);
}

// So that forks are recorded while no daemon runs. If this fails, the next starts an empty record.
void pin(const Shared& shared) {
  if (struct statfs found{}; statfs(kPins, &found) == 0 && found.f_type != BPF_FS_MAGIC)
    mount("bpf", kPins, "bpf", MS_NOSUID | MS_NODEV | MS_NOEXEC, "mode=700");
  for (size_t copy = 0; copy < shared.links.size(); ++copy) {
    const std::string path = fmt::format("{}/{}_{}", kPins, kName, copy);
    call(BPF_OBJ_PIN, [&](bpf_attr& request) {
      request.pathname = address_of(path.c_str());
      request.bpf_fd = shared.links[copy].get();
    });
  }
}

}  // namespace

Result<Shared> find_or_start() {
  Result<Shared> shared = find_oldest();
  if (shared->links.empty()) shared = start();
  if (shared) pin(*shared);
  return shared;
}

Result<Facts> facts_of(const Shared& shared) {
  Facts facts;
  if (on_entry(BPF_MAP_LOOKUP_ELEM, shared.facts, &kOnlyKey, &facts) != 0) return refusal();
  return facts;
}

// A new thread joins the end of the list, so none is missed.
Result<> Spreader::spread(const Shared& shared, pid_t pid, const Entry& entry) {
  if (!program_) {
    constexpr uint8_t kThread = BPF_REG_6;
    constexpr uint8_t kInput = BPF_REG_7;
    input_ = make_array_of_one(sizeof entry);
    const Code code = joined({{{kLoad64, kThread, BPF_REG_1, 8, 0}},
                              if_null(kThread, finish()),
                              find_entry(kThread, shared),
                              find_only_value(kInput, input_),
                              copy_words(kThread, kInput, sizeof entry),
                              finish()});
    program_ = load(code, BPF_TRACE_ITER, facts_of(shared).value_or(Facts()).task_iterator,
                    "tenure_threads");
  }
  if (!program_ || on_entry(BPF_MAP_UPDATE_ELEM, input_, &kOnlyKey, &entry) != 0) return refusal();
  bpf_iter_link_info threads;
  std::memset(&threads, 0, sizeof threads);
  threads.task.pid = pid;
  const FileDescriptor link(call(BPF_LINK_CREATE, [&](bpf_attr& request) {
    request.link_create.prog_fd = program_.get();
    request.link_create.attach_type = BPF_TRACE_ITER;
    request.link_create.iter_info = address_of(&threads);
    request.link_create.iter_info_len = sizeof threads;
  }));
  if (!link) return refusal();
  // An older kernel would visit every thread on the host.
  if (describe<bpf_link_info>(link).iter.task.pid != threads.task.pid)
    return failure("Linux cannot list one process's threads for BPF before 6.1");
  const FileDescriptor walk(
      call(BPF_ITER_CREATE, [&](bpf_attr& request) { request.iter_create.link_fd = link.get(); }));
  if (char none = 0; !walk || read(walk.get(), &none, 1) != 0) return refusal();
  return {};
}

}  // namespace tenure::fork_programs
