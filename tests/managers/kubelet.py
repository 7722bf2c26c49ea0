"""Usage: kubelet KUBECONFIG NODE COMMAND...

Stands in for a kubelet, which would need a container runtime. It registers its node, reports it
ready, and runs the command for each pod that is bound there. As with a real one, the pods go on
while the API server cannot be reached, and if it is killed.
"""

import contextlib
import datetime
import json
import os
import signal
import subprocess
import sys
import time

import kubernetes
import urllib3
from kubernetes.client.rest import ApiException

kubeconfig, name, *command = sys.argv[1:]
kubernetes.config.load_kube_config(kubeconfig)
core = kubernetes.client.CoreV1Api()
running = {}


def call(method, *arguments, **options):
    return json.loads(method(*arguments, **options, _preload_content=False,
                             _request_timeout=5).data)


def report():
    now = datetime.datetime.utcnow().isoformat(timespec="seconds") + "Z"
    call(core.patch_node_status, name, {"status": {
        "allocatable": {"pods": "10", "cpu": "4", "memory": "4Gi"},
        "conditions": [{"type": "Ready", "status": "True", "lastHeartbeatTime": now}]}})


def run_pods():
    listed = call(core.list_pod_for_all_namespaces, field_selector=f"spec.nodeName={name}")
    pods = {pod["metadata"]["uid"]: pod["metadata"] for pod in listed["items"]}
    wanted = {uid for uid, pod in pods.items() if "deletionTimestamp" not in pod}
    for uid in running.keys() - wanted:
        os.killpg(running[uid].pid, signal.SIGKILL)
        running.pop(uid).wait()
    for uid in wanted - running.keys():
        running[uid] = subprocess.Popen(command, start_new_session=True)
    for uid in pods.keys() - wanted:
        call(core.delete_namespaced_pod, pods[uid]["name"], pods[uid]["namespace"],
             body={"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})


while True:
    with contextlib.suppress(ApiException, urllib3.exceptions.HTTPError):
        report()
        run_pods()
    time.sleep(1)
