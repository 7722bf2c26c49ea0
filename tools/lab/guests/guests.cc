#include "lab/guests/guests.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/os/clock.h"
#include "protocol/guests.h"

namespace tenure::lab {
namespace {

constexpr Duration kPatience = 2min;
constexpr Duration kOfferLasts = 10s;
constexpr Duration kSwitchLasts = 2s;
constexpr uint64_t kMemory = 1 << 30;

// A guest's name ends in a number, from which it gets its array and its priority.
uint32_t number_in(const std::string& name) { return std::stoul(name.substr(name.rfind('-') + 1)); }
uint32_t array_of(const std::string& name) { return number_in(name) % 3; }

std::string lease_of(const std::string& name) {
  return name.find("vm-") == std::string::npos ? name : std::string(kGuestLeasePrefix) + name;
}

// Its size in GiB, its needs and its group may come first, as in 8_pool=gold_web_guest-3-7.
GuestFacts facts_of(const std::string& name) {
  GuestFacts facts{
      name, "command", static_cast<int32_t>(number_in(name) % 4), kMemory, {array_of(name)}};
  if (name.find('_') == std::string::npos) return facts;
  facts.memory_bytes *= std::stoul(name);
  std::istringstream parts(name.substr(name.find('_') + 1));
  std::getline(std::getline(parts, facts.needs, '_'), facts.apart, '_');
  return facts;
}

}  // namespace

void Guests::note(std::string_view event, const std::string& name, const Guest& guest) {
  const nlohmann::ordered_json line{{"t", to_seconds(now())},
                                    {"ev", event},
                                    {"guest", name},
                                    {"version", guest.version},
                                    {"generation", guest.generation}};
  fmt::print("{}\n", line.dump());
  std::fflush(stdout);
}

void Guests::obey(const std::string& order) {
  std::string verb;
  std::string name;
  Guest given;
  std::istringstream(order) >> verb >> name >> given.generation >> given.version;
  if (busy_.insert(name).second) tasks_.spawn(carry_out(verb, name, given));
}

void Guests::note_shutdown() const {
  for (const auto& [name, guest] : running_) {
    note("stopping", name, guest);
    note("ended", name, guest);
  }
}

Task<> Guests::carry_out(std::string verb, std::string name, Guest given) {
  if (!running_.contains(name)) {
    if (verb == "create" || verb == "start" || verb == "arrive" || verb == "land")
      co_await run(verb, name, given);
  } else if (verb == "change") {
    co_await change(name);
  } else if (verb == "offer" || verb == "send") {
    co_await offer(name, verb == "send");
  } else if (verb == "halt") {
    co_await halt(name);
  } else if (verb == "stop") {
    co_await stop(name);
  }
  busy_.erase(name);
}

Task<> Guests::run(std::string verb, std::string name, Guest given) {
  const LeaseRequest lease{lease_of(name), {array_of(name)}, given.generation};
  const Expected<uint64_t> generation =
      co_await client_.ask<uint64_t>([&](AsyncClient& client, auto done) {
        return client.acquire({lease}, verb == "create" ? kPatience : kOfferLasts,
                              [done](auto results) { done(results[0].generation); });
      });
  if (!generation) co_return note("refused", name, given);
  running_[name] = {*generation, given.version, verb == "start"};
  note(verb, name, given);
  if (verb == "start" && fail_one_in_ != 0 && scheduler_.random() % fail_one_in_ == 0) {
    std::ignore = co_await release(name, end(name));
  } else if (verb != "start" || lease_of(name) != name) {
    co_await define(name);
  }
}

Task<> Guests::define(std::string name) {
  const Guest guest = running_.at(name);
  const Definition definition{facts_of(name), fmt::format("{}\n", guest.version)};
  if (co_await client_.ask(&AsyncClient::define, lease_of(name), guest.generation, definition))
    note("defined", name, guest);
}

Task<> Guests::change(std::string name) {
  Guest& guest = running_.at(name);
  note("changing", name, guest);
  if (co_await client_.ask(&AsyncClient::mark_changing, lease_of(name), guest.generation)) {
    ++guest.version;
    note("changed", name, guest);
    co_await scheduler_.sleep(scheduler_.random_up_to(2s));
  }
  co_await define(name);
}

Task<> Guests::offer(std::string name, bool can_go_back) {
  note("leaving", name, running_.at(name));
  const Guest guest = end(name);
  const Expected<> offered = co_await client_.ask([&](AsyncClient& client, auto done) {
    return client.offer({lease_of(name)}, {guest.generation}, done);
  });
  if (offered) {
    note(can_go_back ? "sent" : "offered", name, guest);
    co_await scheduler_.sleep(can_go_back ? kSwitchLasts : kOfferLasts);
    if (can_go_back) co_await run("arrive", name, guest);
  }
  if (!running_.contains(name)) std::ignore = co_await release(name, guest);
}

Task<> Guests::halt(std::string name) {
  note("halted", name, running_.at(name));
  const Guest guest = end(name);
  std::ignore = co_await client_.ask(&AsyncClient::undefine, lease_of(name), guest.generation);
  std::ignore = co_await release(name, guest);
}

Task<> Guests::stop(std::string name) {
  note("stopping", name, running_.at(name));
  const Guest guest = end(name);
  // Until tenure-ha has settled its rescue, a plain release would mean that its start has failed.
  const bool is_meant =
      !guest.was_rescued ||
      co_await client_.ask(&AsyncClient::undefine, lease_of(name), guest.generation);
  if (co_await release(name, guest) && is_meant) note("stopped", name, guest);
}

Task<Expected<>> Guests::release(std::string name, Guest guest) {
  return client_.ask([name = std::move(name), guest](AsyncClient& client, auto done) {
    return client.release({lease_of(name)}, {guest.generation}, Writes::kEnded, done);
  });
}

Guests::Guest Guests::end(const std::string& name) {
  const Guest guest = running_.extract(name).mapped();
  note("ended", name, guest);
  return guest;
}

}  // namespace tenure::lab
