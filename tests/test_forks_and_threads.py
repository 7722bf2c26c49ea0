"""The library in programs that fork, and that cancel threads."""

import subprocess


def test_a_cancel_in_one_process_leaves_the_others_waits_asleep(hosts, python):
    """As when a worker runs the SIGTERM handler that it has inherited."""
    parent = python(hosts[0], """
        def sleeps(canceller):
            before = time.process_time()
            try: client.acquire("busy", wait=1, canceller=canceller)
            except tenure.Timeout: return time.process_time() - before < 0.1
        other = tenure.Client()
        other.acquire("busy")
        childs, parents = tenure.Canceller(), tenure.Canceller()
        wait, go = os.pipe()
        if not os.fork():
            childs.cancel()
            client = tenure.Client()
            os.read(wait, 1)
            print(sleeps(parents))
            threading.Timer(0.1, parents.cancel).start()
            try: client.acquire("busy", wait=60, canceller=parents)
            except tenure.Cancelled: print("cancelled")
            os._exit(0)
        parents.cancel()
        os.write(go, b"x")
        os.wait()
        print(sleeps(childs))
        """)
    assert parent.stdout.read().split() == ["True", "cancelled", "True"]


# The path is refused only after the process has been marked, so the threads do little else.
FORK_WHILE_CONNECTING = """
#define _POSIX_C_SOURCE 200809L
#include <pthread.h>
#include <sys/wait.h>
#include <tenure/tenure.h>
#include <unistd.h>
static char path[200];
static int try_to_connect(void) {
  tenure_client* client;
  return tenure_connect(path, &client, NULL);
}
static void* work(void* nothing) {
  while (try_to_connect() == TENURE_DISCONNECTED) continue;
  return nothing;
}
int main(void) {
  pthread_t thread;
  int status = 0;
  for (int n = 0; n < 150; ++n) path[n] = 'x';
  for (int n = 0; n < 3; ++n) pthread_create(&thread, NULL, work, NULL);
  for (int n = 0; n < 200 && status == 0; ++n) {
    if (fork() == 0) {
      alarm(30);
      _exit(try_to_connect() != TENURE_DISCONNECTED);
    }
    wait(&status);
  }
  _exit(status != 0);
}
"""


def test_a_forked_child_can_connect_while_another_thread_does(compile_c, tmp_path):
    source = tmp_path / "fork.c"
    source.write_text(FORK_WHILE_CONNECTING)
    assert subprocess.run([compile_c(source)]).returncode == 0


CANCEL_WHILE_CANCELLED = """
#include <pthread.h>
#include <tenure/tenure.h>
static void* work(void* canceller) {
  pthread_cancel(pthread_self());
  tenure_cancel(canceller);
  return NULL;
}
int main(void) {
  tenure_canceller* canceller;
  pthread_t thread;
  tenure_canceller_new(NULL, NULL, &canceller, NULL);
  pthread_create(&thread, NULL, work, canceller);
  return pthread_join(thread, NULL);
}
"""


def test_tenure_cancel_is_no_point_of_thread_cancellation(compile_c, tmp_path):
    source = tmp_path / "cancel.c"
    source.write_text(CANCEL_WHILE_CANCELLED)
    done = subprocess.run([compile_c(source)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
