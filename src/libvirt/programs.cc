#include "libvirt/programs.h"

#include <syslog.h>
#include <unistd.h>

#include "base/in_quotes.h"

namespace tenure::libvirt {

void report(const std::string& guest, std::string_view trouble, const std::string& why) {
  const std::string line = fmt::format("guest {} {}: {}", in_quotes(guest), trouble, why);
  syslog(LOG_DAEMON | LOG_ERR, "%s", line.c_str());
}

void in_the_background(const std::string& guest, std::string_view trouble,
                       const std::function<Result<>()>& work) {
  const Result<> done = daemon(0, 0) == 0 ? work() : Result<>(failure("cannot fork"));
  if (!done) report(guest, trouble, done.error());
}

}  // namespace tenure::libvirt
