#include "daemon/holders/fork_programs.h"

#include <cstddef>

#include "daemon/holders/tracers.h"

namespace tenure::fork_programs {
namespace {

using namespace bpf;
using namespace tracers;

constexpr std::string_view kName = "tenure_forks";
constexpr uint32_t kOnlyKey = 0;
// Linux skips a program while a preempted task is inside it on the same CPU. Any one copy will do.
constexpr size_t kCopies = 3;

auto refusal() { return failure("cannot use BPF: {}", std::strerror(errno)); }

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
  return attach(code, hook, kName);
}

FileDescriptor make_array_of_one(size_t bytes) {
  return FileDescriptor(call(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_ARRAY;
    request.key_size = sizeof kOnlyKey;
    request.value_size = bytes;
    request.max_entries = 1;
  }));
}

Shared find_record() {
  tracers::Attached found = tracers::find_oldest(kName);
  return {std::move(found.maps[0]), std::move(found.maps[1]), std::move(found.links)};
}

// Of daemons that do this at once, all keep the one that was attached first.
Result<Shared> start() {
  Shared own;
  own.facts = make_array_of_one(sizeof(Facts));
  own.entries = make_storage(BPF_MAP_TYPE_TASK_STORAGE, sizeof(Entry));
  if (!own.entries) return refusal();
  const auto hooks = kernel_ids_of({"btf_trace_sched_process_fork", "bpf_iter_task"});
  if (hooks[0] == 0) return failure("/sys/kernel/btf/vmlinux shows no hook for forks");
  const Facts facts{.task_iterator = hooks[1]};
  if (on_entry(BPF_MAP_UPDATE_ELEM, own.facts, &kOnlyKey, &facts) != 0) return refusal();
  Shared oldest = find_record();
  if (!oldest.links.empty()) return oldest;
  while (own.links.size() < kCopies) {
    if (!own.links.emplace_back(attach_to_forks(own, hooks[0]))) return refusal();
  }
  oldest = find_record();
  return oldest.links.empty() ? Result<Shared>(refusal()) : std::move(oldest);
}

}  // namespace

Result<Shared> find_or_start() {
  Result<Shared> shared = find_record();
  if (shared->links.empty()) shared = start();
  if (shared) tracers::pin(kName, shared->links);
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
