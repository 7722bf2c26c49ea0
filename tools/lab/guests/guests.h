#pragma once

#include <map>
#include <set>

#include "ha/awaited_client.h"

namespace tenure::lab {

// One host's made-up guests. Each is only a lease, with a definition that is a version number, so
// that one machine can have 60,000. Every step is printed, as a line of JSON.
class Guests {
 public:
  // One in `fail_one_in` of tenure-ha's starts ends at once, or none if that is 0.
  Guests(Scheduler& scheduler, ha::AwaitedClient& client, uint32_t fail_one_in)
      : scheduler_(scheduler), client_(client), fail_one_in_(fail_one_in) {}

  // An order is a verb and a guest's name. One that does not apply just now is ignored.
  //
  //   create NAME
  //   start NAME GENERATION VERSION     for tenure-ha, which has rescued that generation
  //   arrive NAME GENERATION VERSION    by migration, once the other host has had an `offer`
  //   offer NAME, change NAME, stop NAME
  //   send NAME, land NAME GENERATION VERSION    a migration of `tenure drain`, which can go back
  //   halt NAME                                  a shutdown by `tenure park`
  //
  // A guest with "vm-" in its name has the lease of a libvirt guest, and does what the hook would.
  void obey(const std::string& order);
  void note_shutdown() const;

 private:
  struct Guest {
    uint64_t generation = 0;
    uint64_t version = 0;
    bool was_rescued = false;
  };

  static void note(std::string_view event, const std::string& name, const Guest& guest);
  Task<> carry_out(std::string verb, std::string name, Guest given);
  Task<> run(std::string verb, std::string name, Guest given);
  Task<> define(std::string name);
  Task<> change(std::string name);
  Task<> offer(std::string name, bool can_go_back);
  Task<> halt(std::string name);
  Task<> stop(std::string name);
  Task<Expected<>> release(std::string name, Guest guest);
  Guest end(const std::string& name);

  Scheduler& scheduler_;
  ha::AwaitedClient& client_;
  const uint32_t fail_one_in_;
  std::map<std::string, Guest> running_;
  std::set<std::string> busy_;
  Tasks tasks_;
};

}  // namespace tenure::lab
