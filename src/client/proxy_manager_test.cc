// For tests/test_proxies.py. Usage: proxy_manager plain|client|admitted COMMAND...
//
// Starts the command, and takes the lease "vm" for it once it has stopped itself. Then it lets it
// go on, and stays. With "client", it has connected to the daemon before all that.

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <string_view>

#include "tenure/client.h"
#include "tenure/proxy.h"

int main(int count, char** words) {
  if (count < 3) return 2;
  if (std::string_view(words[1]) == "client" && !tenure::Client::connect()) return 1;
  const pid_t guest = fork();
  if (guest == 0) _exit(execvp(words[2], words + 2));
  waitpid(guest, nullptr, WUNTRACED);
  tenure::Proxy proxy(guest);
  if (std::string_view(words[1]) == "admitted") proxy = proxy.admitted();
  const auto held = proxy.hold({{.name = "vm"}}, std::chrono::seconds(30));
  if (!held) std::cerr << held.error().message << '\n';
  kill(guest, held ? SIGCONT : SIGKILL);
  waitpid(guest, nullptr, 0);
  return held ? pause() : 1;
}
