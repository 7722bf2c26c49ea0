#include "daemon/own_disks.h"

#include "base/in_quotes.h"
#include "config/config.h"
#include "daemon/holders/storage_ports.h"
#include "platform/disks/disk_list.h"
#include "platform/disks/seen_clusters.h"

namespace tenure {

using Use = DiskPlaces::Use;

OwnDisks::OwnDisks(EventLoop& loop, Settings settings, Routes routes, Notebook& notebook,
                   int notes_file)
    : loop_(loop),
      settings_(std::move(settings)),
      routes_(std::move(routes)),
      notebook_(notebook),
      notes_file_(notes_file) {
  // Hundreds of a lab's hosts share one machine, and none of its connections is theirs.
  const auto is_not_local = [](const Route& route) { return route[0] == kNoDisk || is_nbd(route); };
  const bool in_a_lab =
      settings_.has_stand_in_watchdog && std::ranges::all_of(routes_.targets, is_not_local);
  if (!in_a_lab || settings_.uncounted_queue)
    queues_ = std::make_shared<QueueWatch>(addresses_, settings_.uncounted_queue);
}

Result<> OwnDisks::open() {
  const auto opener = [this](size_t place) {
    return open_at(place, routes_.addresses[place], routes_.targets[place], Use::kOwn);
  };
  Result<DiskList> list = DiskList::open_own(settings_.listed, routes_.addresses, opener);
  if (!list) return tl::unexpected(list.error());
  const auto knows = [this](const Cluster& cluster) {
    return settings_.state_dir && SeenClusters(*settings_.state_dir).knows(cluster);
  };
  places_.emplace(
      loop_.scheduler(), std::move(*list).release(),
      DiskPlaces::Host{std::bind_front(&OwnDisks::find_and_open, this), settings_.host_name, knows,
                       std::bind_front(&OwnDisks::note_move, this)});
  write_notes();
  return {};
}

// A disk that is only looked at must not hold up the drain checks of the one in use, as it would
// with a token for the same place.
DiskPlaces::Opened OwnDisks::open_at(size_t place, const std::string& address, const Route& route,
                                     Use use) {
  const auto token = WriteToken::make(notes_file_, use == Use::kOwn ? place : kMaxDisks + place);
  if (!token) return tl::unexpected(token.error());
  if (use == Use::kLook) {
    // A blank disk that joins gets the others' --sector-size. An NBD server chooses its own.
    const auto is_wide = [](Disk* disk) { return disk->slot_bytes() > kSectorBytes; };
    std::vector<Disk*> others = places_->pointers();
    std::erase_if(others, [](Disk* disk) { return disk->connection() == 0; });
    const bool widens = !is_nbd(route) && !others.empty() && std::ranges::all_of(others, is_wide);
    const size_t sector_bytes = widens ? others.front()->slot_bytes() : kSectorBytes;
    return open_disk(loop_, address, route, {.least_sector_bytes = sector_bytes, .token = *token});
  }
  if (!places_ && (*token)->has_orphans()) {
    loop_.scheduler().log(LogLevel::kWarning,
                          "a write of the last daemon's is still in the kernel, so disk {} cannot "
                          "drain until it ends, or the disk is replaced",
                          place);
  }
  last_opened_ = route;
  return open_disk(loop_, address, route, {.tend_paths = true, .token = *token, .queues = queues_});
}

// A name server may take longer than a renewal can wait.
Task<DiskPlaces::Opened> OwnDisks::find_and_open(size_t place, std::string address, Use use) {
  if (const Result<> sound = check_disk_address(address); !sound)
    co_return failure("{} {}", in_quotes(address), sound.error());
  const auto answer = std::make_shared<Answer<Result<Route>>>(loop_.scheduler());
  searchers_.run(IoThreads::Turn::kFirst,
                 [address, prepare = before_opening_, asker = std::weak_ptr(answer)] {
                   prepare(address);
                   return [asker, route = find_route(address)] {
                     if (const auto waiting = asker.lock()) waiting->set(route);
                   };
                 });
  const Result<Route> route = co_await answer->get();
  co_return route.and_then([&](const Route& found) { return open_at(place, address, found, use); });
}

void OwnDisks::note_move(size_t place) {
  const std::string address = (*places_)[place].address();
  routes_.keep(place, address, address == kNoDisk ? Route{address} : last_opened_, notebook_);
  addresses_.set(routes_.addresses);
  note_ports_of_servers(routes_.addresses);
  write_notes();
  on_move_();
}

// A note that is lost only makes the next daemon find the disks again.
void OwnDisks::write_notes() {
  const MovedDisks notes(settings_.socket, settings_.state_dir);
  const auto warn = [this](const Result<>& noted) {
    if (!noted) loop_.log(LogLevel::kWarning, noted.error());
  };
  warn(notes.note_for_this_boot(settings_.listed, routes_.addresses));
  if (!settings_.state_dir) return;
  writer_.run(IoThreads::Turn::kFirst, [=, listed = settings_.listed, now = routes_.addresses] {
    return std::bind_front(warn, notes.note_for_good(listed, now));
  });
}

}  // namespace tenure
