"""Finds the largest clique of random graphs."""
import random
import networkx as nx
import allback

@allback.task
def clique(cx, graph):
    return max(map(len, nx.find_cliques(graph)))

if __name__ == "__main__":
    random.seed(4)
    client = allback.Client()
    for _ in range(2):
        graph = nx.gnp_random_graph(20, random.uniform(0.3, 0.6))
        nx.set_node_attributes(graph, 1, "weight")
        assert client.run(clique, graph).results == [nx.max_weight_clique(graph)[1]]
