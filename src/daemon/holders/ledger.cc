#include "daemon/holders/ledger.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <mutex>
#include <optional>
#include <system_error>

#include "daemon/holders/bpf.h"
#include "platform/clock.h"

namespace tenure::ledger {
namespace {

namespace fs = std::filesystem;
using namespace bpf;

constexpr std::string_view kName = "tenure_ledger";
constexpr uint32_t kMostEntries = 16000;
constexpr size_t kMostPrograms = 64;  // That Linux lets a cgroup have.

constexpr uint32_t kPortsInAWord = 64;
// On the programs' stack.
constexpr int16_t kKeyAt = -24;
constexpr int16_t kValueAt = -8;

// Daemons of later releases read these. kPorts has a bit for each port, and is keyed by the word's
// number. kConnected stands for any port: release 0.4.1 set it for those of storage.
// The programs add 1 to kChanges after each change, and a daemon gives kNoted a new value after
// each but to kLooked. A ledger of 0.4.1 has no kChanges.
enum Kind : uint8_t {
  kOpened,
  kAbsent,
  kLooked = 3,
  kRead,
  kFileSystem,
  kMount,
  kConnected,
  kPorts,
  kChanges,
  kNoted
};
struct Key {
  uint32_t high = 0;
  uint32_t low = 0;
  uint32_t kind = kOpened;
};
using Nanoseconds = uint64_t;

bool put(const FileDescriptor& map, Kind kind, dev_t device, uint64_t value) {
  const Key key{major(device), minor(device), kind};
  return on_entry(BPF_MAP_UPDATE_ELEM, map, &key, &value) == 0;
}

bool put(const FileDescriptor& map, Kind kind, dev_t device, Duration when) {
  return put(map, kind, device, Nanoseconds(when.count() * 1000));
}

// The time goes first, and is read last, so that none is paired with a later file system.
bool put(const FileDescriptor& map, dev_t device, const Entries::Seen& seen) {
  const FileSystem& state = seen.file_system;
  return put(map, kAbsent, device, seen.absent) && put(map, kMount, device, state.oldest_mount) &&
         put(map, kFileSystem, device, state.serial * 2 + (state.is_surely_writable() ? 1 : 0));
}

// Unset if it has just been erased.
std::optional<uint64_t> get(const FileDescriptor& map, Key key) {
  uint64_t value = 0;
  if (on_entry(BPF_MAP_LOOKUP_ELEM, map, &key, &value) == 0) return value;
  if (errno == ENOENT) return std::nullopt;
  throw std::system_error(errno, std::generic_category(), "cannot read a holder's ledger");
}

void erase(const FileDescriptor& map, Kind kind, dev_t device) {
  const Key key{major(device), minor(device), kind};
  on_entry(BPF_MAP_DELETE_ELEM, map, &key, nullptr);
}

bool note_change(const FileDescriptor& map) {
  static std::atomic<uint32_t> count;
  return put(map, kNoted, 0, uint64_t{++count} << 40 ^ read_clock(CLOCK_MONOTONIC).count());
}

// Closed if it has gone.
FileDescriptor open_ledger(Id ledger) {
  FileDescriptor map = open_by_id(BPF_MAP_GET_FD_BY_ID, ledger);
  if (map || errno == ENOENT) return map;
  throw std::system_error(errno, std::generic_category(), "cannot open a ledger");
}

FileDescriptor open_cgroup(const fs::path& cgroup) {
  return FileDescriptor(open(cgroup.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

struct Programs {
  std::vector<uint32_t> ids;
  uint32_t flags = 0;
};

Programs programs_of(const fs::path& cgroup, bpf_attach_type hook = BPF_CGROUP_DEVICE) {
  const FileDescriptor folder = open_cgroup(cgroup);
  std::vector<uint32_t> ids(kMostPrograms);
  bpf_attr answer;
  const auto fill = [&](bpf_attr& request) {
    request.query.target_fd = folder.get();
    request.query.attach_type = hook;
    request.query.prog_ids = address_of(ids.data());
    request.query.prog_cnt = ids.size();
  };
  if (call(BPF_PROG_QUERY, fill, &answer) != 0) return {};
  ids.resize(answer.query.prog_cnt);
  return {std::move(ids), answer.query.attach_flags};
}

// Ours would take the place of such a program, and so lift its limits.
bool has_one_to_override(bpf_attach_type hook, fs::path cgroup) {
  for (; cgroup.has_relative_path(); cgroup = cgroup.parent_path()) {
    const Programs programs = programs_of(cgroup, hook);
    if (!programs.ids.empty() && (programs.flags & BPF_F_ALLOW_MULTI) == 0) return true;
  }
  return false;
}

// ++map[{0, 0, kChanges}];
std::vector<bpf_insn> then_count(std::vector<bpf_insn> change, const FileDescriptor& map) {
  change.insert(change.end(), {{BPF_ST | BPF_MEM | BPF_DW, BPF_REG_10, 0, kKeyAt, 0},
                               {kPut, BPF_REG_10, 0, kKeyAt + 8, kChanges},
                               {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
                               {},
                               {kCopy, BPF_REG_2, BPF_REG_10, 0, 0},
                               {kAdd, BPF_REG_2, 0, 0, kKeyAt},
                               {kCall, 0, 0, 0, BPF_FUNC_map_lookup_elem},
                               {BPF_JMP | BPF_JEQ, BPF_REG_0, 0, 2, 0},
                               {kSet, BPF_REG_1, 0, 0, 1},
                               {BPF_STX | BPF_ATOMIC | BPF_DW, BPF_REG_0, BPF_REG_1, 0, BPF_ADD}});
  return change;
}

// if (a block device is opened) map[{major, minor, for writing ? kOpened : kRead}] = now;
// return allowed;
FileDescriptor load_program(const FileDescriptor& map) {
  // Each is an operation, its target, its source, an offset and a constant.
  const std::vector<bpf_insn> change{
      {kPut, BPF_REG_10, 0, kKeyAt + 8, kOpened},
      {BPF_JMP | BPF_JSET, BPF_REG_3, 0, 1, BPF_DEVCG_ACC_WRITE << 16},
      {kPut, BPF_REG_10, 0, kKeyAt + 8, kRead},
      {kLoad, BPF_REG_2, BPF_REG_1, offsetof(bpf_cgroup_dev_ctx, major), 0},
      {kStore, BPF_REG_10, BPF_REG_2, kKeyAt, 0},
      {kLoad, BPF_REG_2, BPF_REG_1, offsetof(bpf_cgroup_dev_ctx, minor), 0},
      {kStore, BPF_REG_10, BPF_REG_2, kKeyAt + 4, 0},
      {kCall, 0, 0, 0, BPF_FUNC_ktime_get_ns},
      {BPF_STX | BPF_MEM | BPF_DW, BPF_REG_10, BPF_REG_0, kValueAt, 0},
      {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
      {},
      {kCopy, BPF_REG_2, BPF_REG_10, 0, 0},
      {kAdd, BPF_REG_2, 0, 0, kKeyAt},
      {kCopy, BPF_REG_3, BPF_REG_10, 0, 0},
      {kAdd, BPF_REG_3, 0, 0, kValueAt},
      {kSet, BPF_REG_4, 0, 0, BPF_ANY},
      {kCall, 0, 0, 0, BPF_FUNC_map_update_elem}};
  const std::vector<bpf_insn> note = then_count(change, map);
  std::vector<bpf_insn> program{
      {kLoad, BPF_REG_2, BPF_REG_1, offsetof(bpf_cgroup_dev_ctx, access_type), 0},
      {kCopy, BPF_REG_3, BPF_REG_2, 0, 0},
      {kAnd, BPF_REG_2, 0, 0, BPF_DEVCG_ACC_MKNOD << 16 | BPF_DEVCG_DEV_BLOCK},
      {kSkipUnless, BPF_REG_2, 0, static_cast<int16_t>(note.size()), BPF_DEVCG_DEV_BLOCK}};
  program.insert(program.end(), note.begin(), note.end());
  program.push_back({kSet, BPF_REG_0, 0, 0, 1});
  program.push_back({kExit, 0, 0, 0, 0});
  return FileDescriptor(call(BPF_PROG_LOAD, [&](bpf_attr& request) {
    request.prog_type = BPF_PROG_TYPE_CGROUP_DEVICE;
    request.insns = address_of(program.data());
    request.insn_cnt = program.size();
    request.license = address_of("");
    kName.copy(request.prog_name, kName.size());
  }));
}

// It notes every port, since a later daemon may know of more servers than this one.
//
// map[{port / 64, 0, kPorts}] |= 1 << port % 64;
// return allowed;
FileDescriptor load_connection_program(const FileDescriptor& map, bpf_attach_type hook) {
  const std::vector<bpf_insn> change{
      {kLoad, BPF_REG_6, BPF_REG_1, offsetof(bpf_sock_addr, user_port), 0},
      {BPF_ALU | BPF_END | BPF_TO_BE, BPF_REG_6, 0, 0, 16},
      {kCopy, BPF_REG_2, BPF_REG_6, 0, 0},
      {BPF_ALU64 | BPF_DIV, BPF_REG_2, 0, 0, kPortsInAWord},
      {kStore, BPF_REG_10, BPF_REG_2, kKeyAt, 0},
      {kPut, BPF_REG_10, 0, kKeyAt + 4, 0},
      {kPut, BPF_REG_10, 0, kKeyAt + 8, kPorts},
      {BPF_ST | BPF_MEM | BPF_DW, BPF_REG_10, 0, kValueAt, 0},
      {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
      {},
      {kCopy, BPF_REG_2, BPF_REG_10, 0, 0},
      {kAdd, BPF_REG_2, 0, 0, kKeyAt},
      {kCopy, BPF_REG_3, BPF_REG_10, 0, 0},
      {kAdd, BPF_REG_3, 0, 0, kValueAt},
      {kSet, BPF_REG_4, 0, 0, BPF_NOEXIST},
      {kCall, 0, 0, 0, BPF_FUNC_map_update_elem},
      {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
      {},
      {kCopy, BPF_REG_2, BPF_REG_10, 0, 0},
      {kAdd, BPF_REG_2, 0, 0, kKeyAt},
      {kCall, 0, 0, 0, BPF_FUNC_map_lookup_elem},
      {BPF_JMP | BPF_JEQ, BPF_REG_0, 0, 4, 0},
      {kAnd, BPF_REG_6, 0, 0, kPortsInAWord - 1},
      {kSet, BPF_REG_1, 0, 0, 1},
      {BPF_ALU64 | BPF_LSH | BPF_X, BPF_REG_1, BPF_REG_6, 0, 0},
      {BPF_STX | BPF_ATOMIC | BPF_DW, BPF_REG_0, BPF_REG_1, 0, BPF_OR}};
  std::vector<bpf_insn> program = then_count(change, map);
  program.push_back({kSet, BPF_REG_0, 0, 0, 1});
  program.push_back({kExit, 0, 0, 0, 0});
  return FileDescriptor(call(BPF_PROG_LOAD, [&](bpf_attr& request) {
    request.prog_type = BPF_PROG_TYPE_CGROUP_SOCK_ADDR;
    request.expected_attach_type = hook;
    request.insns = address_of(program.data());
    request.insn_cnt = program.size();
    request.license = address_of("");
  }));
}

// A cgroup that has been removed meanwhile needs none.
bool attach(const FileDescriptor& program, const fs::path& cgroup, bpf_attach_type hook) {
  const FileDescriptor folder = open_cgroup(cgroup);
  const auto fill = [&](bpf_attr& request) {
    request.target_fd = folder.get();
    request.attach_bpf_fd = program.get();
    request.attach_type = hook;
    request.attach_flags = BPF_F_ALLOW_MULTI;
  };
  return !folder || call(BPF_PROG_ATTACH, fill) == 0 || errno == ENOENT;
}

Entries walk(const FileDescriptor& map) {
  Entries entries;
  const Key* last = nullptr;
  for (Key key; on_entry(BPF_MAP_GET_NEXT_KEY, map, last, &key) == 0; last = &key) {
    const std::optional<uint64_t> value = key.kind == kAbsent ? std::nullopt : get(map, key);
    if (!value) continue;
    const dev_t device = makedev(key.high, key.low);
    const Duration time(*value / 1000);
    if (key.kind == kOpened) entries.opened[device] = time;
    if (key.kind == kRead) entries.read[device] = time;
    if (key.kind == kConnected) entries.may_have_connected_anywhere = true;
    for (uint64_t bits = key.kind == kPorts ? *value : 0; bits != 0; bits &= bits - 1)
      entries.ports.push_back(key.high * kPortsInAWord + std::countr_zero(bits));
    if (key.kind != kFileSystem) continue;
    const FileSystem state{.serial = *value / 2,
                           .writable = *value % 2 != 0,
                           .oldest_mount = get(map, {key.high, key.low, kMount}).value_or(0)};
    if (const auto absent = get(map, {key.high, key.low, kAbsent}))
      entries.seen[device] = {state, Duration(*absent / 1000)};
  }
  if (errno == ENOENT) return entries;
  throw std::system_error(errno, std::generic_category(), "cannot read a holder's ledger");
}

// A walk goes through 32,768 buckets, however few entries there are, and each grant and release
// would make several. So the last is used again while the ledger shows no change.
Entries read(Id ledger, const FileDescriptor& map) {
  using Version = std::pair<std::optional<uint64_t>, std::optional<uint64_t>>;
  constexpr size_t kMostKept = 1024;
  // Threads may still use them at the exit.
  static auto& mutex = *new std::mutex;
  static auto& kept = *new std::map<Id, std::pair<Version, Entries>>;
  // This is written last, so it is read first.
  const Duration looked(get(map, {.kind = kLooked}).value_or(0) / 1000);
  const Version version{get(map, {.kind = kChanges}), get(map, {.kind = kNoted})};
  std::unique_lock lock(mutex);
  if (const auto last = kept.find(ledger);
      !version.first || last == kept.end() || last->second.first != version) {
    lock.unlock();
    Entries entries = walk(map);
    lock.lock();
    if (kept.size() >= kMostKept) kept.clear();
    kept[ledger] = {version, std::move(entries)};
  }
  Entries entries = kept[ledger].second;
  entries.looked = looked;
  return entries;
}

}  // namespace

Duration Entries::last_without(dev_t device, const FileSystem& file_system) const {
  const auto found = seen.find(device);
  const bool same = found != seen.end() && !file_system.is_newer_than(found->second.file_system);
  return same ? found->second.absent : looked;
}

Result<Id> start(const std::vector<fs::path>& cgroups, const FileSystems& mounted, Duration when) {
  const auto refusal = [] { return failure("cannot use BPF: {}", std::strerror(errno)); };
  if (std::ranges::any_of(cgroups, std::bind_front(has_one_to_override, BPF_CGROUP_DEVICE)))
    return failure("a cgroup above it has a device program that allows no others");
  const FileDescriptor map(call(BPF_MAP_CREATE, [&](bpf_attr& request) {
    request.map_type = BPF_MAP_TYPE_HASH;
    request.key_size = sizeof(Key);
    request.value_size = sizeof(Nanoseconds);
    request.max_entries = kMostEntries + (1 << 16) / kPortsInAWord + 3 * mounted.size();
    request.map_flags = BPF_F_NO_PREALLOC;
  }));
  if (!map) return refusal();
  for (const auto& [device, file_system] : mounted) {
    if (!put(map, device, {file_system})) return refusal();
  }
  if (!put(map, kLooked, 0, when) || !put(map, kChanges, 0, uint64_t{0}) || !note_change(map))
    return refusal();
  const FileDescriptor program = load_program(map);
  if (!program) return refusal();
  for (const bpf_attach_type hook : {BPF_CGROUP_INET4_CONNECT, BPF_CGROUP_INET6_CONNECT}) {
    const bool is_watched = !has_one_to_override(hook, cgroups.front()) &&
                            attach(load_connection_program(map, hook), cgroups.front(), hook);
    if (!is_watched && !put(map, kConnected, 0, when)) return refusal();
  }
  for (const fs::path& cgroup : cgroups) {
    if (!attach(program, cgroup, BPF_CGROUP_DEVICE)) return refusal();
  }
  return describe<bpf_map_info>(map).id;
}

Id find(const fs::path& cgroup) {
  for (const uint32_t program : programs_of(cgroup).ids) {
    Id map = 0;
    const auto info = describe(open_by_id(BPF_PROG_GET_FD_BY_ID, program),
                               bpf_prog_info{.nr_map_ids = 1, .map_ids = address_of(&map)});
    if (info.name == kName) return map;
  }
  return 0;
}

Entries read(Id ledger) {
  if (ledger == 0) return {};
  const FileDescriptor map = open_ledger(ledger);
  return map ? read(ledger, map) : Entries();
}

void note_mounts(Id ledger, const FileSystems& mounted, Duration when) {
  if (ledger == 0) return;
  const FileDescriptor map = open_ledger(ledger);
  if (!map) return;
  const Entries entries = read(ledger, map);
  bool has_changed = false;
  for (const auto& [device, seen] : entries.seen) {
    if (mounted.contains(device)) continue;
    has_changed = true;
    for (const Kind kind : {kFileSystem, kMount, kAbsent}) erase(map, kind, device);
  }
  // One for which there is no room passes for newer than it is.
  for (const auto& [device, file_system] : mounted) {
    const auto seen = entries.seen.find(device);
    if (seen != entries.seen.end() && seen->second.file_system == file_system) continue;
    put(map, device, {file_system, entries.last_without(device, file_system)});
    has_changed = true;
  }
  if (has_changed) note_change(map);
  put(map, kLooked, 0, when);
}

// A change of a word from here could undo the program's, so each has an entry of its own.
void note_connections(Id ledger, const std::optional<std::set<uint16_t>>& ports) {
  const FileDescriptor map = open_ledger(ledger);
  const auto note = [&](uint16_t port) {
    const uint32_t bit = port % kPortsInAWord;
    return put(map, kPorts, makedev(port / kPortsInAWord, 1 + bit), uint64_t{1} << bit);
  };
  if (!map) return;
  if (!ports || !std::ranges::all_of(*ports, note)) put(map, kConnected, 0, Duration());
  note_change(map);
}

void note_unmount(Id ledger, dev_t device) {
  if (ledger == 0) return;
  const FileDescriptor map = open_ledger(ledger);
  if (!map) return;
  erase(map, kFileSystem, device);
  note_change(map);
}

}  // namespace tenure::ledger
