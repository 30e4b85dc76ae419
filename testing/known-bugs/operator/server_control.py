"""Stops, starts and inspects the servers of a harness.Cluster."""
import os
import shutil
import signal

from harness import require_condition


def is_process_running(process_id):
    try:
        with open(f"/proc/{process_id}/stat") as file:
            return file.read().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def get_control_document(cluster, path):
    """Returns the response of control-1 to GET path, or an empty dictionary unless its status is 200."""
    status, document = cluster.send_request("GET", path, server=cluster.get_server("control-1"))
    return document if status == 200 else {}


def get_server_status(cluster, name):
    servers = get_control_document(cluster, "/v1/cluster").get("servers", [])
    return next((server for server in servers if server["name"] == name), {})


def get_instances(cluster, node_id):
    return get_control_document(cluster, "/v1/nodes/" + node_id)["instances"]


def use_control_server(cluster):
    """Makes a control server the default target of cluster.send_request, which uses the last server."""
    cluster.servers.sort(key=lambda server: server["name"].startswith("control"))


def kill_servers(cluster, names):
    use_control_server(cluster)
    for name in names:
        cluster.signal_server(name, signal.SIGKILL)
    for name in names:
        require_condition(lambda: not is_process_running(cluster.get_server(name)["pid"]), name + " exits")
        require_condition(lambda: get_server_status(cluster, name).get("state") == "down", name + " is down")


def start_servers(cluster, names):
    for name in names:
        cluster.restart_server(name)
    use_control_server(cluster)
    for name in names:
        require_condition(lambda: get_server_status(cluster, name).get("state") == "up", name + " is up", 90)


def delete_data_directory(cluster, name):
    shutil.rmtree(os.path.join(cluster.cluster_directory, "data", name))


def lose_servers(cluster, names, keeps_data=False):
    """Follows docs/recovery.md for servers with empty disks: stops them, declares them lost and starts them."""
    kill_servers(cluster, names)
    for name in names:
        if not keeps_data:
            delete_data_directory(cluster, name)
        cluster.run_checked("admin", "declare-lost", name, "--yes")
    start_servers(cluster, names)


def separate_replicas(cluster, fixed_node_id, moved_node_id):
    """Moves the log of moved_node_id to a data server that has no replica of fixed_node_id."""
    replicas = get_instances(cluster, fixed_node_id)[0]["replicas"]
    target = next(server["name"] for server in cluster.servers if "data" in server["roles"] and server["name"] not in replicas)
    cluster.run_checked("admin", "move", moved_node_id, target, "--yes")
    require_condition(lambda: get_instances(cluster, moved_node_id)[0]["primary"] == target, "the move to " + target, 60)


def list_replicas(cluster, node_id):
    """Returns the servers that hold a replica of any instance of node_id."""
    return {name for instance in get_instances(cluster, node_id) for name in instance["replicas"]}
