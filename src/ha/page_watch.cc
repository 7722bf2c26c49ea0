#include "ha/page_watch.h"

#include <map>

#include "ha/wording.h"
#include "platform/small_files.h"

namespace tenure::ha {
namespace {

constexpr Duration kLookEvery = 10s;

// Of a process and its descendants.
struct Memory {
  uint64_t most_mapped = 0;
  bool has_huge_pages = false;
};

Memory memory_of(uint32_t holder) {
  Memory memory;
  for (std::vector<uint32_t> rest{holder}; !rest.empty();) {
    const std::filesystem::path process = fmt::format("/proc/{}", rest.back());
    rest.pop_back();
    std::ifstream status(process / "status");
    for (std::string word; status >> word;) {
      uint64_t kib = 0;
      if (word == "VmSize:" && status >> kib)
        memory.most_mapped = std::max(memory.most_mapped, kib << 10);
      if (word == "HugetlbPages:" && status >> kib) memory.has_huge_pages |= kib > 0;
    }
    for (const std::filesystem::path& thread : entries_of(process / "task")) {
      std::ifstream children(thread / "children");
      for (uint32_t child = 0; children >> child;) rest.push_back(child);
    }
  }
  return memory;
}

}  // namespace

Task<> watch_pages(AwaitedClient& client) {
  for (;;) {
    const auto guests = co_await client.ask<std::vector<LostLease>>(&AsyncClient::guests_here);
    std::map<uint32_t, Memory> seen;
    for (const LostLease& held : guests.value_or(std::vector<LostLease>())) {
      if (held.guest.kind == kLibvirt || held.guest.memory_bytes == 0) continue;
      if (!seen.contains(held.pid)) seen[held.pid] = memory_of(held.pid);
      const auto [mapped, has_huge_pages] = seen[held.pid];
      // One that has yet to map its memory could still use either kind.
      const bool is_ordinary = !has_huge_pages && mapped >= held.guest.memory_bytes;
      if (is_ordinary == held.guest.has_ordinary_pages) continue;
      std::ignore =
          co_await client.ask(&AsyncClient::note_pages, held.name, held.generation, is_ordinary);
    }
    co_await client.scheduler().sleep(kLookEvery);
  }
}

}  // namespace tenure::ha
