/* Takes a lease, holds it until stdin ends, and releases it.
 *
 *   cc hold.c $(pkg-config --cflags --libs tenure) -o hold
 *   ./hold vm-1
 */
#include <inttypes.h>
#include <stdio.h>
#include <tenure/tenure.h>

static int complain(tenure_error* error) {
  fprintf(stderr, "%s: %s\n", tenure_code_name(error->code), error->message);
  if (error->holder != NULL) fprintf(stderr, "ask %s to let go\n", error->holder->host_name);
  tenure_error_free(error);
  return 1;
}

static int hold(tenure_client* client, const char* name) {
  const tenure_request request = {.name = name, .image_disks = TENURE_DISK(0)};
  tenure_error* error = NULL;
  uint64_t generation = 0;
  if (tenure_acquire(client, &request, TENURE_SECONDS(1), NULL, &generation, &error) != TENURE_OK)
    return complain(error);

  printf("generation %" PRIu64 "\n", generation);
  fflush(stdout);
  while (getchar() != EOF) {
    /* Work here. To write an image, give it as .image, and close it before the release. */
  }

  return tenure_release(client, &name, 1, 0, NULL, &error) == TENURE_OK ? 0 : complain(error);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    fputs("usage: hold LEASE\n", stderr);
    return 2;
  }
  tenure_client* client = NULL;
  tenure_error* error = NULL;
  if (tenure_connect(NULL, &client, &error) != TENURE_OK) return complain(error);
  const int status = hold(client, argv[1]);
  tenure_close(client);
  return status;
}
