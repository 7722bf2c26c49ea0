#pragma once

#include <map>

#include "daemon/holders/process.h"
#include "platform/event_loop.h"
#include "platform/file_descriptor.h"
#include "protocol/lost_calls.h"
#include "protocol/notebook.h"
#include "wire/messages.h"

namespace tenure {

// Which client made each open rescue. One that nobody has taken is given back when that client has
// gone or hangs. The notebook has them, so a restart of the daemon gives none up.
class Rescuers {
 public:
  struct Rescuer {
    uint64_t client = 0;  // As in wire::Hello::token.
    wire::Id request = 0;
    pid_t pid = 0;
    Generation generation = 0;
    bool attends = false;  // See AsyncClient::attend_rescues.
    bool was_handed_back = false;
  };

  Rescuers(EventLoop& loop, LostCalls& lost, Notebook& notebook)
      : loop_(loop), lost_(lost), notebook_(notebook) {}
  // Takes up what the last daemon left.
  void restore();
  void set_socket(std::string path) { socket_ = std::move(path); }
  // The file for a taker's wire::RunningMark. Whoever has it could pass a failed start off as good.
  FileDescriptor open_marks() const;

  void add(const std::string& lease, Rescuer rescuer);
  // Null if it has none.
  const Rescuer* of(const std::string& lease) const;
  bool is_attended(const OpenRescue& rescue) const;
  bool is_taken_and_attended(const std::string& lease) const;

  // In the place of a release, by a taker that wrote nothing. False unless a rescuer attends it.
  bool hand_back(const std::string& lease);

  void attend(uint64_t client);
  // The client has withdrawn that request, or with none has gone.
  void leave(uint64_t client, std::optional<wire::Id> request = std::nullopt);

 private:
  struct Watched : Rescuer {
    std::unique_ptr<Process> process;  // Only after a restart, when it may have no connection.
    int silent_looks = 0;
  };

  bool is_over(const std::string& lease, const Rescuer& rescuer) const;
  Task<> keep_looking();
  void note(const std::string& lease);
  void end(const std::function<bool(const std::string& lease, Watched&)>& picks);

  EventLoop& loop_;
  LostCalls& lost_;
  Notebook& notebook_;
  std::string socket_;
  std::map<std::string, Watched> by_lease_;
  bool is_looking_ = false;
  Tasks tasks_;
};

}  // namespace tenure
