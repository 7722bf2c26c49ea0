#include "monitor/event_wording.h"

#include "base/in_quotes.h"
#include "base/words.h"
#include "protocol/guests.h"

namespace tenure::monitor {
namespace {

// Several hosts give up on one guest, again and again, and a client may send a request twice.
events::Event about(const LostLease& guest, const std::string& kind, std::string_view host,
                    std::string_view what) {
  return {
      .kind = kind,
      .host = std::string(cut_to(host, kMaxHostNameBytes)),
      .text = fmt::format(
          "guest {} {}", in_quotes(guest.guest.name.empty() ? guest.name : guest.guest.name), what),
      .lease = guest.name,
      .key = events::key_of(fmt::format("{} {} {}", kind, guest.generation, guest.name))};
}

}  // namespace

// Each daemon of a boot tells of the same reset.
events::Event reset_event(const std::string& sentence, const std::string& host) {
  return {.kind = "reset", .host = host, .text = sentence, .key = events::key_of(host + sentence)};
}

events::Event restart_event(const LostLease& guest, const std::string& host) {
  const std::string lost =
      guest.host_name.empty() ? "" : fmt::format("{} {}, and ", past_of(guest), guest.host_name);
  return about(guest, "restart", host, lost + "runs here");
}

events::Event give_up_event(const LostLease& guest) {
  const std::string why = guest.defined == Defined::kReady
                              ? counted(guest.hosts_lost, "host") + " died with it"
                              : "its definition was being changed";
  return about(guest, "give-up", guest.host_name, "is not restarted: " + why);
}

}  // namespace tenure::monitor
