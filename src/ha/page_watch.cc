#include "ha/page_watch.h"

#include <map>

#include "ha/wording.h"
#include "platform/ordinary_pages.h"

namespace tenure::ha {

Task<> watch_pages(AwaitedClient& client) {
  for (;;) {
    const auto guests = co_await client.ask<std::vector<LostLease>>(&AsyncClient::guests_here);
    std::map<std::pair<uint32_t, uint64_t>, bool> seen;  // One process may hold them all.
    for (const LostLease& held : guests.value_or(std::vector<LostLease>())) {
      if (held.guest.kind == kLibvirt || held.guest.memory_bytes == 0) continue;
      const auto [look, is_new] = seen.try_emplace({held.pid, held.guest.memory_bytes});
      if (is_new) look->second = has_only_ordinary_pages(held.pid, held.guest.memory_bytes);
      const bool is_ordinary = look->second;
      if (is_ordinary == held.guest.has_ordinary_pages) continue;
      std::ignore =
          co_await client.ask(&AsyncClient::note_pages, held.name, held.generation, is_ordinary);
    }
    co_await client.scheduler().sleep(kLookAtPagesEvery);
  }
}

}  // namespace tenure::ha
